package io.oneheap.replication.link;

import io.oneheap.replication.base.Timing;

/**
 * How long a link's packets have lately stood in queues: what its round trips take beyond the
 * quickest of the last minute or two. So distance does not count. A trip counts only as far as its
 * neighbour agrees, since a lone slow one is more likely to have met a pause.
 */
final class QueueingDelay {
  /** A network may queue packets for this long without being full. */
  private static final long TOLERATED_NANOS = 2_000_000;

  /** A route that has become longer counts as a queue for one to two times this. */
  private static final long PERIOD_NANOS = 60_000_000_000L;

  private final Timing timing;
  private final AverageDelay average;
  private long periodBeganNanos;
  private long quickestNanos = Long.MAX_VALUE;
  private long quickestBeforeNanos = Long.MAX_VALUE;
  private long lastNanos = Long.MAX_VALUE;

  QueueingDelay(Timing timing) {
    this.timing = timing;
    this.average = new AverageDelay(timing);
    this.periodBeganNanos = timing.nowNanos();
  }

  void roundTripTook(long nanos) {
    if (timing.since(periodBeganNanos) >= PERIOD_NANOS) {
      periodBeganNanos = timing.nowNanos();
      quickestBeforeNanos = quickestNanos;
      quickestNanos = Long.MAX_VALUE;
    }
    quickestNanos = Math.min(quickestNanos, Math.max(lastNanos, nanos));
    long distanceNanos = Math.min(quickestNanos, quickestBeforeNanos);
    average.sample(Math.max(0, Math.min(lastNanos, nanos) - distanceNanos));
    lastNanos = nanos;
  }

  /** Returns the part of the delay that shows a full network. */
  long excessNanos() {
    return Math.max(0, average.nanos() - TOLERATED_NANOS);
  }
}
