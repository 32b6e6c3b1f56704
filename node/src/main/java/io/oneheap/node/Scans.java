package io.oneheap.node;

import io.oneheap.protocol.Limits;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The pages of concurrent maps that threads have asked for. */
final class Scans {
  /** One request, and then its answer. */
  static final class Scan {
    private final long request;
    private final Strand strand;
    private final long map;
    private final long afterBucket;
    private final int limit;
    private @Nullable Page page;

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
  private final Map<Long, Scan> unanswered = new LinkedHashMap<>();
  private long requests;

  Scans(StripeLink link, Cache cache) {
    this.link = link;
    this.cache = cache;
  }

  /** Returns the page, or null after asking for it. */
  @Nullable Page scan(Strand strand, Handle map, long afterBucket, int limit) {
    Scan scan = strand.scan;
    if (strand.moment != null && (scan == null || scan.page == null)) {
      Moments.spoilIfLost(strand.moment);
    }
    if (scan == null) {
      scan = new Scan(++requests, strand, map.id(), afterBucket, limit);
      strand.scan = scan;
      unanswered.put(scan.request, scan);
      send(scan);
    } else if (scan.page != null) {
      strand.scan = null;
    }
    return scan.page;
  }

  void stopWaiting(Strand strand) {
    if (strand.scan != null) {
      unanswered.remove(strand.scan.request);
      strand.scan = null;
    }
  }

  void askAgain() {
    unanswered.values().forEach(this::send);
  }

  void onPage(long request, long entries, long[] buckets, boolean more) {
    Scan scan = unanswered.remove(request);
    if (scan != null) {
      scan.page = new Page(entries, Arrays.stream(buckets).mapToObj(cache::handle).toList(), more);
      scan.strand.wake();
    }
  }

  private void send(Scan scan) {
    Moment moment = scan.strand.moment;
    link.send(
        stripe -> {
          if (moment == null) {
            stripe.scan(scan.request, scan.map, scan.afterBucket, scan.limit);
          } else {
            stripe.scanAt(moment.number, scan.request, scan.map, scan.afterBucket, scan.limit);
          }
        });
  }
}
