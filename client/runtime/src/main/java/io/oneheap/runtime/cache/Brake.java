package io.oneheap.runtime.cache;

/**
 * Works out how hard to slow a cache's writers. Enough threads outrun any fixed pause, so it
 * doubles for as long as the cache goes on growing. The sweeper's thread owns it.
 */
final class Brake {
  static final int OFF = -1;

  /** It starts once the cache is over its limit by this many, and by half: the <i>overflow</i>. */
  private static final int LEAST_OVERFLOW = 10_000;

  private static final int DOUBLINGS_FOR_EACH_OVERFLOW = 4;
  private static final int MOST_DOUBLINGS = 7;

  /** The least size since it started. A limit that is merely lowered so brakes only gently. */
  private long leastStored = Long.MAX_VALUE;

  /** Returns how often the first pause is to be doubled, or {@link #OFF}. */
  int doublingsAt(long stored, long maxEntries) {
    long overflow = Math.max(maxEntries / 2, LEAST_OVERFLOW);
    if (stored - maxEntries <= overflow) {
      leastStored = Long.MAX_VALUE;
      return OFF;
    }
    leastStored = Math.min(leastStored, stored);
    long steps = (stored - leastStored) / (overflow / DOUBLINGS_FOR_EACH_OVERFLOW);
    return (int) Math.min(steps, MOST_DOUBLINGS);
  }
}
