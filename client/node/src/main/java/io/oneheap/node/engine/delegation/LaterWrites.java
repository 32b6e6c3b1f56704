package io.oneheap.node.engine.delegation;

import io.oneheap.node.object.Edit;
import io.oneheap.node.section.ShippedReads;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** What the calls of a run have written after one of them. */
final class LaterWrites {
  private final Long2ObjectMap<IntSet> slots = new Long2ObjectOpenHashMap<>(0);
  private final Long2LongMap bits = new Long2LongOpenHashMap(0);

  void add(long id, int[] written) {
    for (int slot : written) {
      slots.computeIfAbsent(id, first -> new IntOpenHashSet(2)).add(slot);
      bits.put(id, bits.get(id) | ShippedReads.bitOf(slot));
    }
  }

  /** Takes a slot, or {@link Edit#ANY_SLOT}. */
  boolean has(long id, int slot) {
    IntSet all = slots.get(id);
    return all != null
        && (slot == Edit.ANY_SLOT || all.contains(slot) || all.contains(Edit.ANY_SLOT));
  }

  long bitsOf(long id) {
    return bits.get(id);
  }
}
