package io.oneheap.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * Remembers where every 128th slot of a long body starts, since values vary in size and a slot is
 * otherwise found only by reading all before it. This is a cache, which no result depends on.
 */
final class Landmarks {
  static final int STRIDE = 128;

  private final Long2ObjectOpenHashMap<IntArrayList> byId = new Long2ObjectOpenHashMap<>(1);

  /** Returns the offsets known so far, of slots 128, 256 and so on, for the caller to extend. */
  IntArrayList of(long id) {
    return byId.computeIfAbsent(id, (long absent) -> new IntArrayList());
  }

  /** Forgets the offsets of the slots after {@code slot}. */
  void keepUpTo(long id, int slot) {
    IntArrayList offsets = byId.get(id);
    if (offsets != null) {
      offsets.size(Math.min(offsets.size(), slot / STRIDE));
      if (offsets.isEmpty()) {
        byId.remove(id);
      }
    }
  }

  void clear() {
    byId.clear();
  }
}
