package io.oneheap.stripe.commit;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * When each object was last changed under each lock, among the batches that have left the {@link
 * LockHistory}. Pairs share places, so an answer may be too late, but never too early.
 */
final class OldLocks {

  /** Beyond this, a batch's objects and locks are noted singly, since they make too many pairs. */
  private static final int FEW_LOCKS = 4;

  private static final long ANY = 0;

  final long[] stamps;

  /** The number of places is a power of two. */
  OldLocks(int places) {
    stamps = new long[places];
  }

  void add(LockLog.Entry batch) {
    LongList locks = batch.locks();
    boolean isWide = locks.size() > FEW_LOCKS;
    for (int pair = batch.pairsAt; isWide && pair < batch.pairsEnd; pair += 2) {
      add(batch.idAt(pair), ANY, batch.stamp());
    }
    for (int lock = 0; lock < locks.size(); lock++) {
      if (isWide) {
        add(ANY, locks.getLong(lock), batch.stamp());
      }
      for (int pair = batch.pairsAt; !isWide && pair < batch.pairsEnd; pair += 2) {
        add(batch.idAt(pair), locks.getLong(lock), batch.stamp());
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
