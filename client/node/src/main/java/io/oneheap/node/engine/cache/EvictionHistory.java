package io.oneheap.node.engine.cache;

import io.oneheap.node.object.Handle;

/**
 * Remembers how the objects that were evicted lately had been used. It forgets them a generation at
 * a time, so objects that are used together are admitted and evicted together.
 */
final class EvictionHistory {
  // From the lowest bit, a record has the uses, the gap between stays, and the eviction's tick.
  private static final int GAP_SHIFT = 3;
  private static final int TICK_SHIFT = 16;
  private static final int MAX_USES = (1 << GAP_SHIFT) - 1;
  private static final int MAX_GAP = (1 << (TICK_SHIFT - GAP_SHIFT)) - 2;
  private static final int TICK_MASK = 0x7FFF;

  private IdNumbers newer = new IdNumbers();
  private IdNumbers older = new IdNumbers();
  private int evictedInNewer;

  /** Sets the uses and the gap of a handle that enters the cache. */
  void recall(Handle handle, int tick) {
    int record = newer.get(handle.id());
    record = record != IdNumbers.ABSENT ? record : older.get(handle.id());
    if (record == IdNumbers.ABSENT) {
      handle.uses = 0;
      handle.gapTicks = Handle.NO_GAP;
      return;
    }
    int usual = (record >> GAP_SHIFT & (MAX_GAP + 1)) - 1;
    int last = Math.min(MAX_GAP, (tick - (record >> TICK_SHIFT)) & TICK_MASK);
    handle.uses = (byte) (record & MAX_USES);
    handle.gapTicks = (short) (usual == Handle.NO_GAP ? last : (3 * usual + last + 2) / 4);
  }

  /**
   * Remembers a handle while between half and all of {@code span} further objects are evicted.
   *
   * @param count how many objects go, the handle's own included
   */
  void add(Handle handle, int count, int tick, int span) {
    if (evictedInNewer >= span / 2) {
      IdNumbers emptied = older;
      emptied.clear();
      older = newer;
      newer = emptied;
      evictedInNewer = 0;
    }
    evictedInNewer += count;
    if (handle.uses > 0) {
      int gap = handle.gapTicks + 1;
      newer.put(handle.id(), (tick & TICK_MASK) << TICK_SHIFT | gap << GAP_SHIFT | handle.uses);
    }
  }
}
