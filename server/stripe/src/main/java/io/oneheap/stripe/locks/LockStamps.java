package io.oneheap.stripe.locks;

import io.oneheap.protocol.ExposureTable;
import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.Ids;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * For each lock, a stamp at or above everything that its earlier holders have seen or written.
 * Locks with the same hash share the highest of theirs, so a returned lock still costs no memory.
 */
final class LockStamps {
  private static final int OBJECT_SLOTS = 1 << 16;

  /** Buckets are mostly only read, so their grants are spared what objects' locks have seen. */
  private static final int BUCKET_SLOTS = 1 << 15;

  // What each slot has, side by side: its stamp, its row of exposed blocks or 0, the lock that was
  // exposed last, and a stamp that covers the exposed blocks of the slot's other locks.
  private static final int HIGHEST = 0;
  private static final int ROW = 1;
  private static final int LAST_EXPOSED = 2;
  private static final int OTHERS_EXPOSED = 3;
  private static final int NUMBERS = 4;

  private final long[] slots = new long[(OBJECT_SLOTS + BUCKET_SLOTS) * NUMBERS];
  private final ExposureTable exposed = new ExposureTable();
  private long lowest;
  private Exposures exposedEverywhere = Exposures.NONE;

  /** Loads a lock's numbers into the processor's cache. The result means nothing. */
  long warm(long lock) {
    int row = rowOf(lock);
    return row == 0 ? 0 : exposed.warm(row);
  }

  long get(long lock) {
    return Math.max(lowest, slots[slotOf(lock) + HIGHEST]);
  }

  boolean hasBeenExposed(long lock) {
    return rowOf(lock) != 0;
  }

  Exposures exposed(long lock) {
    int row = rowOf(lock);
    if (row == 0) {
      return exposedEverywhere;
    }
    int slot = slotOf(lock);
    long highest =
        slots[slot + LAST_EXPOSED] == lock ? Long.MAX_VALUE : slots[slot + OTHERS_EXPOSED];
    return exposed.get(row).atMost(highest).plus(0, lowest);
  }

  void raise(long lock, long stamp) {
    int at = slotOf(lock) + HIGHEST;
    slots[at] = Math.max(slots[at], stamp);
  }

  /** Takes exposed blocks, and a stamp that covers those of them that were unsaved. */
  void expose(long lock, Exposures blocks, long stamp) {
    if (!blocks.equals(Exposures.NONE)) {
      int row = hasBeenExposed(lock) ? rowOf(lock) : exposed.newRow();
      int slot = slotOf(lock);
      slots[slot + ROW] = row;
      if (slots[slot + LAST_EXPOSED] != lock) {
        slots[slot + LAST_EXPOSED] = lock;
        slots[slot + OTHERS_EXPOSED] = exposed.highestStamp(row);
      }
      exposed.add(row, exposedEverywhere, lowest);
      exposed.add(row, blocks, stamp);
    }
  }

  void raiseAll(long stamp) {
    lowest = Math.max(lowest, stamp);
    exposedEverywhere = exposedEverywhere.plus(0, lowest);
  }

  private int rowOf(long lock) {
    return (int) slots[slotOf(lock) + ROW];
  }

  private static int slotOf(long lock) {
    int hash = (int) HashCommon.mix(lock);
    return NUMBERS
        * (Ids.isBucket(lock)
            ? OBJECT_SLOTS + (hash & (BUCKET_SLOTS - 1))
            : hash & (OBJECT_SLOTS - 1));
  }
}
