package io.oneheap.replication.role;

/**
 * Times some blocks, to find how much longer than the quickest they take to be saved. That leaves
 * out the distance to the mirrors. What remains is spent queueing, for a processor or a link.
 */
final class SaveDelay {
  /** A longer delay is a stall, and says little about the next block. */
  private static final long LONGEST_NANOS = 4_000_000;

  /** The quickest save is forgotten after one or two rounds of this many. */
  private static final int ROUND_SAMPLES = 512;

  private static final int AVERAGED_SAMPLES = 16;

  /** The end of the block that is being timed, or 0. */
  private long timedEnd;

  private long sealedNanos;
  private long quickestNanos = Long.MAX_VALUE;
  private long earlierQuickestNanos = Long.MAX_VALUE;
  private long samples;
  private long averageNanos;

  void sealed(long end, long nowNanos) {
    if (timedEnd == 0) {
      timedEnd = end;
      sealedNanos = nowNanos;
    }
  }

  void saved(long position, long nowNanos) {
    if (timedEnd == 0 || position < timedEnd) {
      return;
    }
    timedEnd = 0;
    if (++samples % ROUND_SAMPLES == 0) {
      earlierQuickestNanos = quickestNanos;
      quickestNanos = Long.MAX_VALUE;
    }
    long tookNanos = nowNanos - sealedNanos;
    quickestNanos = Math.min(quickestNanos, tookNanos);
    long delayNanos = tookNanos - Math.min(quickestNanos, earlierQuickestNanos);
    averageNanos += (Math.min(delayNanos, LONGEST_NANOS) - averageNanos) / AVERAGED_SAMPLES;
  }

  long averageNanos() {
    return averageNanos;
  }
}
