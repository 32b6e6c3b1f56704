package io.oneheap.replication.base;

import java.util.function.LongSupplier;

/**
 * A replica's sense of time. Its clock leaves out the replica's own pauses, so that it never blames
 * a peer for them. Its patience doubles when timeouts keep firing, so that a loaded machine settles
 * on a view, and shrinks again once they stop. It also learns how long a living peer can be silent.
 */
public final class Timing {
  private static final int FREE_STRIKES = 2;
  private static final int MAX_DOUBLINGS = 3;
  private static final int CALM_TIMEOUTS = 5;
  private static final int MAX_LEARNT_DOUBLINGS = 2;
  private static final long LEARNT_FOR_NANOS = 300_000_000_000L;

  private final LongSupplier clockNanos;
  private final long silenceNanos;
  private long lastReadNanos;
  private long nowNanos;
  private long tickedNanos;
  private int strikes;
  private long calmSinceNanos;
  private int learntDoublings;
  private long learntAtNanos;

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
    if (learntDoublings > 0 && since(learntAtNanos) > LEARNT_FOR_NANOS) {
      learntDoublings--;
      learntAtNanos = nowNanos;
    }
  }

  public long nowNanos() {
    return nowNanos;
  }

  /** Returns the clock as last read, with this replica's pauses left in. */
  public long clockNanos() {
    return lastReadNanos;
  }

  /** Reads that clock afresh. */
  public long readClockNanos() {
    return clockNanos.getAsLong();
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

  /** Returns the silence after which a peer counts as gone. */
  public long silenceLimitNanos() {
    return Math.max(patienceNanos(), silenceNanos << learntDoublings);
  }

  /**
   * Notes that a peer that counted as gone came back after this much silence. The limit grows to
   * cover that, unless it was so long that a failover is better than waiting.
   */
  public void falseAlarm(long silentNanos) {
    for (int doublings = 1; doublings <= MAX_LEARNT_DOUBLINGS; doublings++) {
      if (silentNanos < silenceNanos << doublings) {
        if (doublings >= learntDoublings) {
          learntDoublings = doublings;
          learntAtNanos = nowNanos;
        }
        return;
      }
    }
  }

  /** Notes that a timeout fired. */
  public void strike() {
    strikes = Math.min(strikes + 1, FREE_STRIKES + MAX_DOUBLINGS);
    calmSinceNanos = nowNanos;
  }
}
