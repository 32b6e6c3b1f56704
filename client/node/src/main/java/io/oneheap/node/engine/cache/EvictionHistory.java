package io.oneheap.node.engine.cache;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Remembers how often the objects that were evicted lately had been used. It forgets them a
 * generation at a time, so objects that are used together are admitted and evicted together.
 */
final class EvictionHistory {
  private Long2IntOpenHashMap newer = new Long2IntOpenHashMap();
  private Long2IntOpenHashMap older = new Long2IntOpenHashMap();

  /** Returns 0 for an id that is not remembered. */
  byte uses(long id) {
    int uses = newer.get(id);
    return (byte) (uses != 0 ? uses : older.get(id));
  }

  /** Remembers an id for at least half of {@code span} further ids, and at most all of them. */
  void add(long id, byte uses, int span) {
    if (newer.size() >= span / 2) {
      Long2IntOpenHashMap emptied = older;
      emptied.clear();
      older = newer;
      newer = emptied;
    }
    newer.put(id, uses);
  }
}
