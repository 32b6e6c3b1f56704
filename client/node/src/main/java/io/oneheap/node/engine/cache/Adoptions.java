package io.oneheap.node.engine.cache;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.object.Standing;
import io.oneheap.protocol.Ids;
import java.util.List;

/**
 * Has the parts of a small object in the main queue come and go with their links. What it gains is
 * likely to be read with it, and so is <i>adopted</i>: it stays at the end of its probation, where
 * it would otherwise be fetched twice more to earn a place. What it loses is likely to be garbage,
 * and forfeits its uses. That decides what is cached, and never what a thread may read.
 */
final class Adoptions {
  /** A larger collection is seldom read whole. */
  private static final int MAX_HOLDER_SLOTS = 64;

  /** A larger graph must earn its place, or one write could flush the cache. */
  private static final int MAX_OBJECTS = 128;

  private Adoptions() {}

  /** Precedes the replacement of a cached handle's copy. */
  @SuppressWarnings("ReferenceEquality") // Versions that differ in no reference share one list.
  static void follow(Handle holder, Slots next) {
    Slots copy = holder.shape();
    if (holder.standing != Standing.IN_MAIN
        || copy == null
        || Math.max(copy.length(), next.length()) > MAX_HOLDER_SLOTS) {
      return;
    }
    List<Handle> before = copy.references();
    List<Handle> after = next.references();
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
    if (room == 0 || Ids.partition(part.id()) != Ids.partition(holder.id())) {
      return room;
    }
    part.isAdopted = isLinked && !(part.isCached() && part.standing == Standing.IN_MAIN);
    if (!isLinked && part.isCached()) {
      part.uses = 0;
      part.watched = true;
    }
    int left = room - 1;
    Slots copy = part.shape();
    for (Handle inner : copy == null ? List.<Handle>of() : copy.references()) {
      // What was shared with it is younger. Anything older has other holders.
      left = inner.id() > part.id() ? mark(part, inner, isLinked, left) : left;
    }
    return left;
  }
}
