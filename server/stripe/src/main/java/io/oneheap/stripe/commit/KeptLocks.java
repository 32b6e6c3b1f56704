package io.oneheap.stripe.commit;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The last change to each slot of the objects that slow sections have read, among the batches that
 * have left the {@link LockHistory}. Nodes name those objects, and the ones that were named longest
 * ago make room.
 */
final class KeptLocks {
  private static final int FILTER_BITS = 1 << 18;

  /** Enough to have sifted one half of the history well before the next leaves. */
  private static final int STEPS_PER_BATCH = 3;

  private final int maxNumbers;

  /** For each object that was named lately, the stamp after which its changes are kept. */
  Long2LongMap recent = new Long2LongOpenHashMap();

  /** The same for those that were named before. */
  Long2LongMap earlier = new Long2LongOpenHashMap();

  /** Up to date only after {@link #finishAbsorbing}, as is {@link #droppedThrough}. */
  LockLog log = new LockLog(0);

  /** Changes up to this stamp may have been dropped for want of room. */
  long droppedThrough;

  private @Nullable Sifting sifting;

  /** The objects that were named too late for that. */
  private final LongSet namedLate = new LongOpenHashSet();

  KeptLocks(int maxNumbers) {
    this.maxNumbers = maxNumbers;
  }

  boolean isRecent(long id) {
    return recent.containsKey(id);
  }

  /** No change after {@code stamp} has left the history yet. */
  void keep(long id, long stamp) {
    long since = Math.min(stamp, since(id));
    if (recent.size() >= maxNumbers / 4 && !isRecent(id)) {
      finishAbsorbing();
      earlier = recent;
      recent = new Long2LongOpenHashMap();
    }
    if (sifting != null && since(id) == Long.MAX_VALUE) {
      namedLate.add(id);
    }
    recent.put(id, since);
  }

  private long since(long id) {
    return recent.getOrDefault(id, earlier.getOrDefault(id, Long.MAX_VALUE));
  }

  /** Returns whether all of an object's changes after a stamp are known. */
  boolean isComplete(long id, long afterStamp) {
    return afterStamp >= Math.max(since(id), droppedThrough);
  }

  /** Begins to take what it needs of batches that leave the history. The last have been taken. */
  void absorb(LockLog leaving) {
    if (recent.isEmpty()) {
      return;
    }
    BitSet filter = new BitSet(FILTER_BITS); // It spares most objects the look-ups.
    recent.keySet().forEach((long id) -> filter.set(bitOf(id)));
    earlier.keySet().forEach((long id) -> filter.set(bitOf(id)));
    LongPredicate isKept =
        id -> filter.get(bitOf(id)) && since(id) != Long.MAX_VALUE && !namedLate.contains(id);
    sifting = new Sifting(isKept, maxNumbers, leaving, log);
  }

  /** Follows each new batch. */
  void absorbALittle() {
    absorbFor(STEPS_PER_BATCH);
  }

  void finishAbsorbing() {
    absorbFor(Integer.MAX_VALUE);
  }

  private void absorbFor(int steps) {
    for (int left = steps; left > 0 && sifting != null; left--) {
      if (!sifting.step()) {
        log = sifting.result;
        droppedThrough = Math.max(droppedThrough, sifting.droppedThrough);
        sifting = null;
        namedLate.clear();
      }
    }
  }

  private static int bitOf(long id) {
    return (int) HashCommon.mix(id) & (FILTER_BITS - 1);
  }
}
