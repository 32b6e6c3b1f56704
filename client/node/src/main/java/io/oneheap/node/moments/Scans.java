package io.oneheap.node.moments;

import io.oneheap.node.cache.Cache;
import io.oneheap.node.link.StripeLink;
import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Moment;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.Limits;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The pages of concurrent maps that threads have asked for. */
public final class Scans {
  /** One request, and then its answer. */
  private static final class Scan {
    private final long request;
    private final Strand strand;
    private final long map;
    private final long afterBucket;
    private final int limit;
    private @Nullable Page page;

    /** The moment that it asks about, or null for the latest state. */
    private @Nullable Moment moment;

    private boolean isOld;

    private Scan(long request, Strand strand, long map, long afterBucket, int limit) {
      this.request = request;
      this.strand = strand;
      this.map = map;
      this.afterBucket = afterBucket;
      this.limit = Math.min(limit, Limits.IDS_PER_MESSAGE);
    }
  }

  private final StripeLink link;
  private final Cache cache;
  private final Moments moments;
  private final Map<Long, Scan> unanswered = new LinkedHashMap<>();
  private final Map<Strand, Scan> byStrand = new HashMap<>();
  private long requests;

  public Scans(StripeLink link, Cache cache, Moments moments) {
    this.link = link;
    this.cache = cache;
    this.moments = moments;
  }

  /** Returns the page, or null after asking for it. */
  public @Nullable Page scan(Strand strand, Handle map, long afterBucket, int limit) {
    Scan scan = byStrand.get(strand);
    if (scan != null && scan.page == null && scan.moment != null && scan.moment.lost) {
      stopWaiting(strand);
      throw moments.giveUp(scan.moment);
    }
    if (scan == null) {
      scan = new Scan(++requests, strand, map.id(), afterBucket, limit);
      byStrand.put(strand, scan);
      unanswered.put(scan.request, scan);
      if (strand.viewpoint().isInMoment()) {
        moments.prepare(strand);
        scan.moment = moments.moveOn(strand) ? null : moments.pin(strand);
      }
      send(scan);
    } else if (scan.page != null) {
      byStrand.remove(strand);
      moments.excuseStall(strand);
      if (scan.isOld) {
        strand.holds.showedOld();
      }
    }
    return scan.page;
  }

  public void stopWaiting(Strand strand) {
    Scan scan = byStrand.remove(strand);
    if (scan != null) {
      unanswered.remove(scan.request);
    }
  }

  public void askAgain() {
    unanswered.values().forEach(this::send);
  }

  public void onPage(long request, long entries, long[] buckets, boolean more) {
    Scan scan = unanswered.get(request);
    if (scan == null) {
      return;
    }
    if (scan.moment == null && scan.strand.viewpoint().isInMoment()) {
      // Nothing follows a page, so the moment must be this one, and can move no further.
      boolean suits = moments.moveOn(scan.strand);
      scan.moment = moments.pin(scan.strand);
      if (!suits) {
        send(scan);
        return;
      }
    }
    unanswered.remove(request);
    scan.page = new Page(entries, Arrays.stream(buckets).mapToObj(cache::handle).toList(), more);
    scan.strand.wake();
  }

  public void onLost(long number) {
    for (Scan scan : unanswered.values()) {
      if (scan.moment != null && scan.moment.number == number) {
        scan.moment.lost = true;
        scan.strand.wake();
      }
    }
  }

  private void send(Scan scan) {
    Moment moment = scan.moment;
    scan.isOld = moment != null;
    link.send(
        stripe -> {
          if (moment == null) {
            stripe.scan(scan.request, scan.map, scan.afterBucket, scan.limit);
          } else {
            stripe.scanAt(
                moment.number, moment.stamp, scan.request, scan.map, scan.afterBucket, scan.limit);
          }
        });
  }
}
