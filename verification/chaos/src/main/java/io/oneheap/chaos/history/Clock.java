package io.oneheap.chaos.history;

/**
 * The time since a run began. On Linux, {@link System#nanoTime} is the machine's monotonic clock,
 * so processes that share an origin can compare their times.
 */
public record Clock(long originNanos) {
  /** The time of what did not happen. */
  public static final long NEVER = Long.MAX_VALUE;

  public long micros() {
    return (System.nanoTime() - originNanos) / 1000;
  }
}
