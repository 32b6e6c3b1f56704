package io.oneheap.stripe.locks;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * For each lock, a stamp at or above everything that its earlier holders have seen or written.
 * Locks with the same hash share the highest of theirs, so a returned lock still costs no memory.
 */
final class LockStamps {
  private static final int SLOTS = 1 << 16;

  private final long[] highest = new long[SLOTS];
  private final long[] exposed = new long[SLOTS];
  private long lowest;

  long get(long lock) {
    return Math.max(lowest, highest[slotOf(lock)]);
  }

  /** Does {@link #get} for only those holders that others could know were inside. */
  long exposed(long lock) {
    return Math.max(lowest, exposed[slotOf(lock)]);
  }

  void raise(long lock, long stamp, long exposedStamp) {
    int slot = slotOf(lock);
    exposed[slot] = Math.max(exposed[slot], Math.min(stamp, exposedStamp));
    highest[slot] = Math.max(highest[slot], stamp);
  }

  void raiseAll(long stamp) {
    lowest = Math.max(lowest, stamp);
  }

  private static int slotOf(long lock) {
    return (int) HashCommon.mix(lock) & (SLOTS - 1);
  }
}
