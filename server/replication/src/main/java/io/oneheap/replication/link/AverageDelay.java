package io.oneheap.replication.link;

import io.oneheap.replication.base.Timing;

/**
 * For how long something has been awaited, averaged over about the last half second. A moment with
 * no wait counts as zero, so a steady delay and rare long stalls both show, and a rare short one
 * does not.
 */
public final class AverageDelay {
  private static final double MEMORY_NANOS = 5e8;

  /** Bounds how long one stall is remembered, however long it was. */
  private static final double MAX_NANOS = 40e6;

  private final Timing timing;
  private long sampledNanos;
  private double meanNanos;

  public AverageDelay(Timing timing) {
    this.timing = timing;
    this.sampledNanos = timing.nowNanos();
  }

  public void sample(long waitedNanos) {
    double weight = Math.min(1, timing.since(sampledNanos) / MEMORY_NANOS);
    sampledNanos = timing.nowNanos();
    meanNanos = Math.min(MAX_NANOS, meanNanos + weight * (waitedNanos - meanNanos));
  }

  /** Returns what is left of an average after a time with no wait. */
  public static long faded(long nanos, long afterNanos) {
    return (long) (nanos * Math.exp(-afterNanos / MEMORY_NANOS));
  }

  public long nanos() {
    return (long) meanNanos;
  }
}
