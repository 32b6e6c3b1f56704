package io.oneheap.node.engine.cache;

import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.object.Standing;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Ids;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has the parts of an object in the main queue come and go with their links. What it gains is
 * likely to be read with it, and so is <i>adopted</i>: it stays at the end of its probation, where
 * it would otherwise be fetched twice more to earn a place. What it loses is likely to be garbage,
 * and forfeits its uses. That decides what is cached, and never what a thread may read.
 */
final class Adoptions {
  /** Up to this length, a version has a list of its references. */
  private static final int SMALL_SLOTS = 64;

  /** A larger collection is seldom read whole, and its versions are slower to compare. */
  private static final int MAX_HOLDER_SLOTS = 2047;

  /** A larger graph must earn its place, or one write could flush the cache. */
  private static final int MAX_OBJECTS = 128;

  private Adoptions() {}

  /** Precedes the replacement of a cached handle's copy. */
  static void follow(Handle holder, Slots next) {
    Slots copy = holder.shape();
    if ((holder.standing != Standing.IN_MAIN && !holder.isAdopted) || copy == null) {
      return;
    }
    int length = Math.max(copy.length(), next.length());
    if (length <= SMALL_SLOTS) {
      follow(holder, copy.references(), next.references());
    } else if (length <= MAX_HOLDER_SLOTS && copy.width() == Body.VALUES) {
      List<Handle> before = new ArrayList<>();
      List<Handle> after = new ArrayList<>();
      copy.diff(
          next,
          slot -> {
            addIfHandle(copy.get(slot), before);
            addIfHandle(next.get(slot), after);
          });
      if (Math.max(before.size(), after.size()) <= MAX_OBJECTS) {
        follow(holder, before, after);
      }
    }
  }

  private static void addIfHandle(@Nullable Object value, List<Handle> handles) {
    if (value instanceof Handle handle) {
      handles.add(handle);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Versions that differ in no reference share one list.
  private static void follow(Handle holder, List<Handle> before, List<Handle> after) {
    if (before != after) {
      markMissing(before, after, holder, false);
      markMissing(after, before, holder, true);
    }
  }

  private static void markMissing(
      List<Handle> some, List<Handle> others, Handle holder, boolean isLinked) {
    for (int i = 0; i < some.size(); i++) {
      Handle part = some.get(i);
      if (!(i < others.size() && part.equals(others.get(i))) && !others.contains(part)) {
        mark(holder, part, isLinked, MAX_OBJECTS);
      }
    }
  }

  /** Returns how many more may be marked. A new object joins its holder's partition. */
  private static int mark(Handle holder, Handle part, boolean isLinked, int room) {
    boolean isInside = arePartitionedAlike(holder, part);
    if (room == 0 || !(isInside || (isLinked && cameWith(holder, part)))) {
      return room;
    }
    part.isAdopted = isLinked && !(part.isCached() && part.standing == Standing.IN_MAIN);
    if (!isLinked && part.isCached()) {
      part.uses = 0;
      part.watched = true;
    }
    int left = room - 1;
    Slots copy = isInside ? part.shape() : null;
    for (Handle inner : copy == null ? List.<Handle>of() : copy.references()) {
      // What was shared with it is younger. Anything older has other holders.
      if (inner.id() > part.id() || !arePartitionedAlike(part, inner)) {
        left = mark(part, inner, isLinked, left);
      }
    }
    return left;
  }

  private static boolean arePartitionedAlike(Handle one, Handle other) {
    return Ids.partition(one.id()) == Ids.partition(other.id());
  }

  /** Tells whether one batch wrote both, as it does a hold and the task that ends it. */
  private static boolean cameWith(Handle holder, Handle part) {
    return part.hasCopy() && (part.creation != Creation.SAVED || part.stamp == holder.stamp);
  }
}
