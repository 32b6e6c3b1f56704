package io.oneheap.store.batch;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Remembers where about every 128th slot of a long body starts, since values vary in size and a
 * slot is otherwise found only by reading all before it. This is a cache, which no result depends
 * on.
 *
 * <p>A <i>mark</i> is a slot's number and its offset, in one long.
 */
public final class SlotOffsets {
  public static final int STRIDE = 128;

  /** What {@link #follow} is told of each run: its first slot, its end, and how both move. */
  static final int RUN_NUMBERS = 4;

  private final Long2ObjectOpenHashMap<LongArrayList> byId = new Long2ObjectOpenHashMap<>(1);

  /** Returns whether a body of so many values has marks. */
  static boolean isLong(int length) {
    return length > 4 * STRIDE;
  }

  static long mark(int slot, int offset) {
    return ((long) slot << Integer.SIZE) + offset;
  }

  static int slotOf(long mark) {
    return (int) (mark >> Integer.SIZE);
  }

  static int offsetOf(long mark) {
    return (int) mark;
  }

  /** Returns how many marks lie before a slot. */
  static int countBefore(LongArrayList marks, int slot) {
    // No offset is 0, so the search always misses.
    return -Arrays.binarySearch(marks.elements(), 0, marks.size(), mark(slot, 0)) - 1;
  }

  /** Returns the marks known so far, in order, for the caller to add to. */
  LongArrayList of(long id) {
    return byId.computeIfAbsent(id, (long absent) -> new LongArrayList());
  }

  /**
   * Moves an object's marks along with the slots that it keeps, and forgets the others.
   *
   * @param runs as {@link Rewrite#keptSlots} lists them
   */
  public void follow(long id, IntList runs) {
    LongArrayList marks = byId.get(id);
    if (marks == null) {
      return;
    }
    long[] all = marks.elements();
    int kept = 0;
    int at = 0;
    for (int i = 0; i < runs.size(); i += RUN_NUMBERS) {
      long move = mark(runs.getInt(i + 2), runs.getInt(i + 3));
      if (at == 0 && move == 0 && runs.getInt(i) == 0) {
        at = countBefore(marks, runs.getInt(i + 1)); // So a change at the end costs little.
        kept = at;
      }
      for (; at < marks.size() && slotOf(all[at]) < runs.getInt(i + 1); at++) {
        long moved = all[at] + move;
        int before = kept == 0 ? 0 : slotOf(all[kept - 1]);
        if (slotOf(all[at]) >= runs.getInt(i) && slotOf(moved) - before >= STRIDE / 2) {
          all[kept++] = moved;
        }
      }
    }
    marks.size(kept);
    if (kept == 0) {
      forget(id);
    }
  }

  public void forget(long id) {
    byId.remove(id);
  }

  public void clear() {
    byId.clear();
  }
}
