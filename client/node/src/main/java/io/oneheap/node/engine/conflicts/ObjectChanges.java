package io.oneheap.node.engine.conflicts;

import io.oneheap.node.object.Change;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.KeptVersion;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One object's recent changes. */
final class ObjectChanges {
  private @Nullable Int2ObjectOpenHashMap<Change> bySlot;

  // Most entries are never asked about, so the latest change waits here with a bit for each slot.
  private @Nullable Change unlisted;
  private long unlistedSlots;

  @Nullable Change resize;
  long newest;
  long changedElsewhereAt;

  /** While the copy is out of date: since when, and what it would be if only by this node. */
  @Nullable Change outdating;

  @Nullable KeptVersion expected;

  /** The times from which the node had no version, so that only the stripe knows what changed. */
  List<Change> gaps = List.of();

  void changed(Edit edit, Change change) {
    long slots = edit.lowSlots();
    if (slots == 0 || (unlistedSlots & ~slots) != 0) {
      bySlot();
    }
    if (slots == 0) {
      for (int slot : edit.slots()) {
        bySlot().put(slot, change);
      }
    } else {
      unlisted = change;
      unlistedSlots = slots;
    }
  }

  Int2ObjectOpenHashMap<Change> bySlot() {
    if (bySlot == null) {
      bySlot = new Int2ObjectOpenHashMap<>(2);
    }
    for (; unlistedSlots != 0; unlistedSlots &= unlistedSlots - 1) {
      bySlot.put(Long.numberOfTrailingZeros(unlistedSlots), unlisted);
    }
    return bySlot;
  }

  /** Slots have moved, so a write that has not seen this conflicts wherever it is. */
  void resized(Change change) {
    resize = change;
    bySlot = null;
    unlistedSlots = 0;
  }
}
