package io.oneheap.stripe.session;

import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times the phases in which a new active takes over the nodes of earlier views, and logs them in
 * one line once the last has ended. It is the front's.
 */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  private final long view;
  private final LongSupplier nanos;
  private final long startNanos;
  private final int nodes;
  private int arrived;
  private boolean isOver;
  private long grants;
  private long runs;

  // Since the view began.
  private long firstMillis;
  private long halfMillis;
  private long lastMillis;

  Recovery(long view, int nodes, LongSupplier nanos) {
    this.view = view;
    this.nodes = nodes;
    this.nanos = nanos;
    this.startNanos = nanos.getAsLong();
    this.isOver = nodes == 0;
  }

  /** A node that was awaited is welcomed with so many grants, or has expired. */
  void arrived(int claimed) {
    if (arrived < nodes) {
      arrived++;
      grants += claimed;
      lastMillis = millis();
      firstMillis = arrived == 1 ? lastMillis : firstMillis;
      halfMillis = arrived == (nodes + 1) / 2 ? lastMillis : halfMillis;
    }
  }

  void named(int moreRuns) {
    runs += moreRuns;
  }

  void tick(Collection<AdmittedNode> all) {
    if (!isOver && arrived == nodes && all.stream().noneMatch(Recovery::isNaming)) {
      isOver = true;
      LOG.info(
          "View {} has recovered after {} ms. The first of {} nodes was back after {} ms, half after"
              + " {}, and the last was back or had expired after {}. They kept {} grants and {}"
              + " runs of copies",
          view,
          millis(),
          nodes,
          firstMillis,
          halfMillis,
          lastMillis,
          grants,
          runs);
    }
  }

  private static boolean isNaming(AdmittedNode node) {
    return node.session != null && node.session.keptNames.areIncomplete();
  }

  private long millis() {
    return TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong() - startNanos);
  }
}
