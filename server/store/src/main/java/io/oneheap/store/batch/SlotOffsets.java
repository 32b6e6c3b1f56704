package io.oneheap.store.batch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * Remembers where every 128th slot of a long body starts, since values vary in size and a slot is
 * otherwise found only by reading all before it. This is a cache, which no result depends on.
 */
public final class SlotOffsets {
  public static final int STRIDE = 128;

  private final Long2ObjectOpenHashMap<IntArrayList> byId = new Long2ObjectOpenHashMap<>(1);

  /** Returns the offsets known so far, of slots 128, 256 and so on, for the caller to extend. */
  IntArrayList of(long id) {
    return byId.computeIfAbsent(id, (long absent) -> new IntArrayList());
  }

  /**
   * Moves an object's offsets along with its slots, and forgets them from the first that it cannot.
   *
   * @param runs as {@link Rewrite#steadyRuns} lists them
   */
  public void follow(long id, IntList runs) {
    IntArrayList offsets = byId.get(id);
    if (offsets == null) {
      return;
    }
    int kept = 0;
    for (int i = 0; i < runs.size() && runs.getInt(i) <= (kept + 1) * STRIDE; i += 3) {
      int end = Math.min(offsets.size(), runs.getInt(i + 1) / STRIDE);
      int shift = runs.getInt(i + 2);
      for (int at = kept; shift != 0 && at < end; at++) {
        offsets.elements()[at] += shift;
      }
      kept = Math.max(kept, end);
    }
    offsets.size(kept);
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
