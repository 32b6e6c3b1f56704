package io.oneheap.node.engine.delegation;

import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Shipment;
import io.oneheap.protocol.Want;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Guesses which objects a shipped section will use, so that they reach the holder with the call. A
 * fetch inside a body would hold up every caller. For each section it learns the types that a
 * holder had to fetch, and follows the inputs' references to objects of those types.
 */
final class Footprints {
  private static final int MAX_GUESSES = 16;

  /** By the value that names a section. */
  private final Map<@Nullable Object, IntSet> types = new HashMap<>();

  /** Returns the types that a section is known to use, for a receipt to add to. */
  IntSet typesOf(@Nullable Object section) {
    return types.computeIfAbsent(section, first -> new IntOpenHashSet(4));
  }

  boolean knows(@Nullable Object section) {
    return types.containsKey(section);
  }

  /** {@code known} are the section's inputs and its caller's drafted objects. */
  List<Want> needs(@Nullable Object section, Handle lock, List<Handle> known) {
    List<Handle> found = new ArrayList<>(known.size());
    for (Handle handle : known) {
      if (found.size() < Shipment.MAX_IDS - MAX_GUESSES && isNew(handle, lock, found)) {
        found.add(handle);
      }
    }
    IntSet learnt = found.isEmpty() ? null : types.get(section);
    int most = found.size() + MAX_GUESSES;
    for (int i = 0; learnt != null && !learnt.isEmpty() && i < found.size(); i++) {
      Slots slots = found.get(i).shape();
      for (Handle near : slots == null ? List.<Handle>of() : slots.references()) {
        if (found.size() < most && learnt.contains(near.type()) && isNew(near, lock, found)) {
          found.add(near);
        }
      }
    }
    List<Want> needs = new ArrayList<>(found.size());
    for (Handle handle : found) {
      boolean inUse = handle.followed || handle.creation != Creation.SAVED;
      needs.add(new Want(handle.id(), inUse ? handle.stamp : Want.NO_COPY));
    }
    return needs;
  }

  private static boolean isNew(Handle handle, Handle lock, List<Handle> found) {
    return !handle.equals(lock) && !Objects.equals(handle, lock.guarded) && !found.contains(handle);
  }
}
