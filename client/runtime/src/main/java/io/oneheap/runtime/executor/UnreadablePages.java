package io.oneheap.runtime.executor;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The pages with tasks that this node cannot read. Such a page goes round the nodes every few
 * seconds, so that one which can read them soon has it. This node looks at those tasks again only
 * after as long as it has known of them: they may have been cancelled, or their values registered.
 * Not thread-safe.
 */
final class UnreadablePages {
  private static final long LONGEST_REST_NANOS = MINUTES.toNanos(16);

  private record Look(long firstNanos, long lastNanos, long throughNanos) {}

  private final LongSupplier clock;
  private final Map<Long, Look> oldestFirst = new LinkedHashMap<>();

  UnreadablePages(LongSupplier clock) {
    this.clock = clock;
  }

  /** Notes that each of a page's runs that is due by this time is over or unreadable. */
  void note(long page, long throughNanos) {
    long now = clock.getAsLong();
    Look before = oldestFirst.remove(page);
    // A look at later runs alone does not put off the next look at all of them.
    long last = before != null && isResting(before, now) ? before.lastNanos : now;
    oldestFirst.put(page, new Look(before == null ? now : before.firstNanos, last, throughNanos));
  }

  /** Returns the time up to which a page's runs need no look now. */
  long through(long page) {
    long now = clock.getAsLong();
    // Other nodes have dealt with these.
    Iterator<Look> oldest = oldestFirst.values().iterator();
    while (oldest.hasNext() && now - oldest.next().lastNanos > 4 * LONGEST_REST_NANOS) {
      oldest.remove();
    }
    Look look = oldestFirst.get(page);
    return look != null && isResting(look, now) ? look.throughNanos : Long.MIN_VALUE;
  }

  private static boolean isResting(Look look, long now) {
    return now - look.lastNanos < Math.min(look.lastNanos - look.firstNanos, LONGEST_REST_NANOS);
  }
}
