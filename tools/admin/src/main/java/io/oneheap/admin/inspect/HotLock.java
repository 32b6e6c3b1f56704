package io.oneheap.admin.inspect;

import io.oneheap.protocol.NodeReport.Advice;
import io.oneheap.protocol.operator.Vitals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A lock that keeps moving between nodes.
 *
 * @param about {@linkplain LockLabels which object} it is, or nothing if the asker may not know
 * @param delegateAt the sections that have lately moved locks of this class, with their causes
 */
public record HotLock(
    String id,
    String owner,
    String about,
    double handOffsPerSecond,
    double meanWaitMillis,
    List<String> delegateAt) {

  private static final int SHOWN = 20;

  /** Returns the actives' hottest locks, hottest first, with whatever advice the nodes gave. */
  public static List<HotLock> of(
      List<Vitals> actives, Browser browser, List<Nodes.Node> nodes, @Nullable LockLabels labels)
      throws IOException {
    List<Advice> advice =
        nodes.stream()
            .flatMap(node -> Stream.ofNullable(node.report()))
            .flatMap(report -> report.advice().stream())
            .distinct()
            .toList();
    List<HotLock> locks = new ArrayList<>();
    List<Vitals.Queued> hottest =
        actives.stream()
            .flatMap(active -> active.hotLocks().stream())
            .sorted(Comparator.comparingDouble(one -> (double) -one.handOffs() / one.periodNanos()))
            .limit(SHOWN)
            .toList();
    for (Vitals.Queued queued : hottest) {
      String owner = browser.owner(queued.lock());
      locks.add(
          new HotLock(
              Browser.text(queued.lock()),
              owner,
              labels == null ? "" : labels.of(queued.lock()),
              queued.handOffs() * 1e9 / queued.periodNanos(),
              queued.waitNanos() / 1e6 / queued.handOffs(),
              sitesOf(owner, advice)));
    }
    return locks;
  }

  /** A site with no cause can be shipped, so it is named only if no other is to blame. */
  private static List<String> sitesOf(String owner, List<Advice> advice) {
    List<String> all =
        advice.stream().filter(one -> one.type().equals(owner)).map(Advice::site).toList();
    List<String> withCause = all.stream().filter(site -> site.endsWith(")")).toList();
    return withCause.isEmpty() ? all : withCause;
  }
}
