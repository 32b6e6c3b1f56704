package io.oneheap.replication.base;

import java.util.function.LongSupplier;

/**
 * A replica's sense of time. Its clock leaves out the replica's own pauses, so that it never blames
 * a peer for them. Its patience doubles when timeouts keep firing, so that a loaded machine settles
 * on a view, and shrinks again once they stop.
 */
public final class Timing {
  private static final int FREE_STRIKES = 2;
  private static final int MAX_DOUBLINGS = 3;
  private static final int CALM_TIMEOUTS = 5;

  private final LongSupplier clockNanos;
  private final long silenceNanos;
  private long lastReadNanos;
  private long nowNanos;
  private long tickedNanos;
  private int strikes;
  private long calmSinceNanos;

  public Timing(LongSupplier clockNanos, long silenceNanos) {
    this.clockNanos = clockNanos;
    this.silenceNanos = silenceNanos;
    this.lastReadNanos = clockNanos.getAsLong();
  }

  /** Precedes a run of the timers. */
  public void tick() {
    advance();
    tickedNanos = nowNanos;
  }

  /**
   * Gains at most a beat between two ticks. A replica that is too busy to tick counts as paused.
   */
  public void advance() {
    long readNanos = clockNanos.getAsLong();
    nowNanos = Math.min(nowNanos + readNanos - lastReadNanos, tickedNanos + beatNanos());
    lastReadNanos = readNanos;
    if (strikes > 0 && since(calmSinceNanos) > CALM_TIMEOUTS * patienceNanos()) {
      strikes--;
      calmSinceNanos = nowNanos;
    }
  }

  public long nowNanos() {
    return nowNanos;
  }

  /** Returns the clock as last read, with this replica's pauses left in. */
  public long clockNanos() {
    return lastReadNanos;
  }

  public long since(long earlierNanos) {
    return nowNanos - earlierNanos;
  }

  /** Returns the time between heartbeats, and between tries of what failed. */
  public long beatNanos() {
    return silenceNanos / 5;
  }

  public long patienceNanos() {
    return silenceNanos << Math.max(0, strikes - FREE_STRIKES);
  }

  /** Notes that a timeout fired. */
  public void strike() {
    strikes = Math.min(strikes + 1, FREE_STRIKES + MAX_DOUBLINGS);
    calmSinceNanos = nowNanos;
  }
}
