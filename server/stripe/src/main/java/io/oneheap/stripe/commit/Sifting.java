package io.oneheap.stripe.commit;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongPredicate;

/**
 * Makes one {@link LockLog} of several, with only the last change to each slot of some objects. It
 * goes a batch at a time, since all at once would hold up requests for milliseconds.
 */
final class Sifting {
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

  final LockLog result = new LockLog(0);

  /** Changes up to this stamp may have been dropped for want of room. */
  long droppedThrough;

  private final LockLog[] sources;
  private final LongPredicate isKept;
  private final Long2ObjectMap<Met> met = new Long2ObjectOpenHashMap<>();
  private final LongArrayList pairs = new LongArrayList();

  /** What is to be kept, with the latest batch first. */
  private final LockLog reversed = new LockLog(0);

  private int source;
  private int end;
  private int room;

  Sifting(LongPredicate isKept, int maxNumbers, LockLog... latestFirst) {
    this.isKept = isKept;
    sources = latestFirst;
    end = sources[0].size();
    room = maxNumbers;
  }

  /** Returns false if the result was complete already. */
  boolean step() {
    if (source == sources.length) {
      return reversed.moveLastTo(result);
    } else if (end > 0 && room > 0) {
      sift(sources[source].endingAt(end));
    } else {
      droppedThrough = Math.max(droppedThrough, sources[source].highestBefore(end));
      end = ++source < sources.length ? sources[source].size() : 0;
    }
    return true;
  }

  private void sift(LockLog.Entry entry) {
    for (int at = entry.pairsAt; at < entry.pairsEnd; at += 2) {
      long id = entry.idAt(at);
      if (isKept.test(id) && met.computeIfAbsent(id, first -> new Met()).add(entry.groupAt(at))) {
        pairs.add(id);
        pairs.add(entry.groupAt(at));
      }
    }
    if (!pairs.isEmpty()) {
      int sizeBefore = reversed.size();
      reversed.add(entry.stamp(), entry.locks(), pairs);
      room -= reversed.size() - sizeBefore;
      pairs.clear();
    }
    end = entry.locksAt;
  }
}
