package io.oneheap.replication.storage;

/**
 * Times a spell in which the saved log comes faster than it is applied, to say how long more of it
 * would take. It goes by the clock, so it counts costly records and a starved process alike.
 */
public final class Backlog {
  /** A shorter spell is a burst or a pause, and says nothing of the pace. */
  private static final long LEAST_SPELL_NANOS = 100_000_000;

  /** What is older than this counts half. */
  private static final long MEMORY_NANOS = 1_000_000_000;

  private boolean isInSpell;
  private long spellNanos;
  private long passNanos;
  private long position;
  private long lastPassBytes;
  private long timedBytes;
  private long timedNanos;

  /** Notes a pass that began at {@code startNanos}, and read the log between two positions. */
  void passed(long startNanos, long from, long to, boolean leftSome) {
    if (isInSpell && leftSome) {
      if (timedNanos > MEMORY_NANOS) {
        timedNanos /= 2;
        timedBytes /= 2;
      }
      spellNanos += startNanos - passNanos;
      timedNanos += startNanos - passNanos;
      timedBytes += lastPassBytes;
    } else {
      spellNanos = 0;
      timedNanos = 0;
      timedBytes = 0;
    }
    isInSpell = leftSome;
    passNanos = startNanos;
    position = to;
    lastPassBytes = to - from;
  }

  /** Returns for how long it has not caught up. */
  public long spellNanos() {
    return spellNanos;
  }

  /** Returns how long so many bytes of log would take, or 0 while applying keeps up. */
  public long nanosFor(long bytes) {
    return spellNanos < LEAST_SPELL_NANOS
        ? 0
        : (long) ((double) bytes * timedNanos / Math.max(1, timedBytes));
  }

  /** Returns how long it would take to apply the log up to {@code end}. */
  public long nanosUntil(long end) {
    return nanosFor(Math.max(0, end - position));
  }
}
