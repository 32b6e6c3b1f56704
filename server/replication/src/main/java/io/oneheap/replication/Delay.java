package io.oneheap.replication;

/**
 * For how long something has been awaited, averaged over about the last second. A moment with no
 * wait counts as zero, so a steady delay and rare long stalls both show, and a rare short one does
 * not.
 */
final class Delay {
  private static final double MEMORY_NANOS = 1e9;

  /** Bounds how long one stall is remembered, however long it was. */
  private static final double MAX_NANOS = 40e6;

  private final Timing timing;
  private long sampledNanos;
  private double meanNanos;

  Delay(Timing timing) {
    this.timing = timing;
    this.sampledNanos = timing.nowNanos();
  }

  void sample(long waitedNanos) {
    double weight = timing.since(sampledNanos) / MEMORY_NANOS;
    sampledNanos = timing.nowNanos();
    meanNanos = Math.min(MAX_NANOS, meanNanos + weight * (waitedNanos - meanNanos));
  }

  long nanos() {
    return (long) meanNanos;
  }
}
