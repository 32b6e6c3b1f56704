package io.oneheap.stripe.locks;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Finds the locks on which only one node speculates. That node is better off with the grant. Locks
 * with the same hash share a place, and end one another's streaks.
 */
final class Speculators {
  private static final int PLACES = 1 << 12;

  // A node is alone after this many speculations in a row, over this long.
  private static final int ALONE_AFTER = 8;
  private static final long ALONE_NANOS = 100_000_000;

  // What each place has, side by side.
  private static final int LOCK = 0;
  private static final int NODE = 1;
  private static final int COUNT = 2;
  private static final int SINCE = 3;
  private static final int NUMBERS = 4;

  private final long[] streaks = new long[PLACES * NUMBERS];

  /** Loads a lock's place into the processor's cache. The result means nothing. */
  long warm(long lock) {
    return streaks[placeOf(lock)];
  }

  private static int placeOf(long lock) {
    return ((int) HashCommon.mix(lock) & (PLACES - 1)) * NUMBERS;
  }

  /** Counts a speculation. */
  boolean isAlone(long lock, int node, long nowNanos) {
    int at = placeOf(lock);
    if (streaks[at + LOCK] != lock || streaks[at + NODE] != node) {
      streaks[at + LOCK] = lock;
      streaks[at + NODE] = node;
      streaks[at + COUNT] = 0;
      streaks[at + SINCE] = nowNanos;
    }
    return ++streaks[at + COUNT] > ALONE_AFTER && nowNanos - streaks[at + SINCE] > ALONE_NANOS;
  }
}
