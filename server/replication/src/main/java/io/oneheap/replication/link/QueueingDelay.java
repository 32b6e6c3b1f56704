package io.oneheap.replication.link;

import io.oneheap.replication.base.Timing;

/**
 * How long a link's packets have lately stood in queues: what its round trips take beyond the
 * quickest that it has ever had. So distance does not count. A trip counts only as far as its
 * neighbour agrees, since a lone slow one is more likely to have met a pause.
 */
final class QueueingDelay {
  /** A network may queue packets for this long without being full. */
  private static final long TOLERATED_NANOS = 2_000_000;

  private final AverageDelay average;
  private long quickestNanos = Long.MAX_VALUE;
  private long lastNanos = Long.MAX_VALUE;

  QueueingDelay(Timing timing) {
    this.average = new AverageDelay(timing);
  }

  void roundTripTook(long nanos) {
    quickestNanos = Math.min(quickestNanos, Math.max(lastNanos, nanos));
    average.sample(Math.max(0, Math.min(lastNanos, nanos) - quickestNanos));
    lastNanos = nanos;
  }

  /** Returns the part of the delay that shows a full network. */
  long excessNanos() {
    return Math.max(0, average.nanos() - TOLERATED_NANOS);
  }
}
