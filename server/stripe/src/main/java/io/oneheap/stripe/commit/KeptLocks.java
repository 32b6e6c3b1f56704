package io.oneheap.stripe.commit;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/**
 * The last change to each slot of the objects that slow sections have read, among the batches that
 * have left the {@link LockHistory}. Nodes name those objects, and the ones that were named longest
 * ago make room.
 */
final class KeptLocks {
  private static final int FILTER_BITS = 1 << 18;

  /** The slots of one object whose last changes have been met. */
  private static final class Met {
    final Int2IntMap bitsByRun = new Int2IntOpenHashMap(1);
    boolean isResized;

    /** Returns whether an earlier change still counts. */
    boolean add(long group) {
      if (isResized) {
        return false;
      } else if (group == ChangedSlots.RESIZE || group == ChangedSlots.UNLISTED) {
        isResized = group == ChangedSlots.RESIZE;
        return true;
      }
      int before = bitsByRun.get(ChangedSlots.runOf(group));
      bitsByRun.put(ChangedSlots.runOf(group), before | (int) group);
      return ((int) group & ~before) != 0;
    }
  }

  private record Batch(LockLog.Entry entry, LongList pairs) {}

  private final int maxNumbers;

  /** For each object that was named lately, the stamp after which its changes are kept. */
  Long2LongMap recent = new Long2LongOpenHashMap();

  /** The same for those that were named before. */
  Long2LongMap earlier = new Long2LongOpenHashMap();

  LockLog log = new LockLog(0);

  /** Changes up to this stamp may have been dropped for want of room. */
  long droppedThrough;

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
      earlier = recent;
      recent = new Long2LongOpenHashMap();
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

  /** Takes what it needs of batches that are leaving the history. */
  void absorb(LockLog leaving) {
    if (recent.isEmpty()) {
      return;
    }
    Long2ObjectMap<Met> met = new Long2ObjectOpenHashMap<>();
    Deque<Batch> batches = new ArrayDeque<>();
    BitSet filter = new BitSet(FILTER_BITS);
    recent.keySet().forEach((long id) -> filter.set(bitOf(id)));
    earlier.keySet().forEach((long id) -> filter.set(bitOf(id)));
    int room = maxNumbers;
    for (LockLog source : List.of(leaving, log)) {
      int end = source.size();
      while (end > 0 && room > 0) {
        LockLog.Entry entry = source.endingAt(end);
        LongList pairs = mayBeKept(entry, filter) ? lastChangesIn(entry, met) : LongList.of();
        if (!pairs.isEmpty()) {
          batches.addFirst(new Batch(entry, pairs));
          room -= pairs.size() + (entry.end - entry.pairsEnd) + entry.locks().size();
        }
        end = entry.locksAt;
      }
      droppedThrough = Math.max(droppedThrough, source.highestBefore(end));
    }
    log = new LockLog(0);
    batches.forEach(each -> log.add(each.entry.stamp(), each.entry.locks(), each.pairs));
  }

  /** Requests wait while tens of thousands of batches leave, and few of those matter. */
  private static boolean mayBeKept(LockLog.Entry entry, BitSet filter) {
    for (int at = entry.pairsAt; at < entry.pairsEnd; at += 2) {
      if (filter.get(bitOf(entry.idAt(at)))) {
        return true;
      }
    }
    return false;
  }

  private static int bitOf(long id) {
    return (int) HashCommon.mix(id) & (FILTER_BITS - 1);
  }

  private LongList lastChangesIn(LockLog.Entry entry, Long2ObjectMap<Met> met) {
    LongList pairs = new LongArrayList(0);
    for (int at = entry.pairsAt; at < entry.pairsEnd; at += 2) {
      long id = entry.idAt(at);
      if (since(id) != Long.MAX_VALUE
          && met.computeIfAbsent(id, first -> new Met()).add(entry.groupAt(at))) {
        pairs.add(id);
        pairs.add(entry.groupAt(at));
      }
    }
    return pairs;
  }
}
