package io.oneheap.stripe.commit;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * When each object was last changed under each lock, among the batches that have left the {@link
 * LockHistory}. Pairs share places, so an answer may be too late, but never too early.
 */
final class OldLocks {

  /** Beyond this, a batch's objects and locks are noted singly, since they make too many pairs. */
  private static final int FEW_LOCKS = 4;

  private static final long ANY = 0;

  private final long[] stamps;

  /** The number of places is a power of two. */
  OldLocks(int places) {
    stamps = new long[places];
  }

  /** Notes a batch: its locks, and then an id and slots for each of its objects. */
  void add(long[] log, int locksAt, int objectsAt, int end, long stamp) {
    boolean isWide = objectsAt - locksAt > FEW_LOCKS;
    for (int object = objectsAt; isWide && object < end; object += 2) {
      add(log[object], ANY, stamp);
    }
    for (int lock = locksAt; lock < objectsAt; lock++) {
      if (isWide) {
        add(ANY, log[lock], stamp);
      }
      for (int object = objectsAt; !isWide && object < end; object += 2) {
        add(log[object], log[lock], stamp);
      }
    }
  }

  private void add(long id, long lock, long stamp) {
    int place = placeOf(id, lock);
    stamps[place] = Math.max(stamps[place], stamp);
  }

  boolean mayHaveChanged(long id, long lock, long afterStamp) {
    long inWideBatch = Math.min(stamps[placeOf(id, ANY)], stamps[placeOf(ANY, lock)]);
    return Math.max(stamps[placeOf(id, lock)], inWideBatch) > afterStamp;
  }

  private int placeOf(long id, long lock) {
    return (int) HashCommon.murmurHash3(HashCommon.mix(id) + lock) & (stamps.length - 1);
  }
}
