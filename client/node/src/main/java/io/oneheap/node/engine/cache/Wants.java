package io.oneheap.node.engine.cache;

import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Want;
import java.util.ArrayList;
import java.util.List;

/**
 * Guesses what a thread will read next, so that one round trip refreshes it all. The guess is the
 * cached objects that are close to the one at hand. For an object with no copy the stripe guesses.
 */
public final class Wants {
  private static final int MAX_NEIGHBOURS = 32;
  private static final int MAX_UNUSED_REFRESHES = 4;

  private Wants() {}

  /** The lock's object, and neighbours that are stale or that its holder may change meanwhile. */
  public static List<Handle> underLock(Handle lock) {
    Handle locked = lock.guarded == null ? lock : lock.guarded;
    List<Handle> likely = around(locked);
    likely.removeIf(
        handle ->
            handle.creation != Creation.SAVED
                || (handle.followed && !handle.changes && !handle.equals(locked)));
    return likely;
  }

  public static boolean anyOutdated(List<Handle> handles) {
    for (Handle handle : handles) {
      if (handle.hasCopy() && !handle.followed) {
        return true;
      }
    }
    return false;
  }

  public static List<Want> of(List<Handle> handles) {
    List<Want> wants = new ArrayList<>(handles.size());
    handles.forEach(handle -> wants.add(of(handle)));
    return wants;
  }

  public static Want of(Handle handle) {
    return new Want(handle.id(), handle.hasCopy() ? handle.stamp : Want.NO_COPY);
  }

  /** Does {@link #of(Handle)}, but the stripe guesses no neighbours. */
  public static Want alone(Handle handle) {
    return new Want(handle.id(), handle.hasCopy() ? handle.stamp : 0);
  }

  /** An object that a thread reads, and its stale neighbours, unless those keep going unused. */
  static List<Handle> forRead(Handle read) {
    List<Handle> likely = new ArrayList<>(2);
    for (Handle handle : around(read)) {
      if (handle.equals(read)) {
        likely.add(handle);
      } else if (!handle.hasGoodCopy() && handle.unusedRefreshes < MAX_UNUSED_REFRESHES) {
        handle.unusedRefreshes++;
        handle.watched = true;
        likely.add(handle);
      }
    }
    return likely;
  }

  /**
   * Adds the evicted parts of a locked object, once a thread has missed one. The stripe would send
   * only what that one leads to, so the others would take a round trip each. A <i>part</i> was made
   * together with the object, which spares the elements of a collection that it has.
   */
  static void addEvictedParts(Handle locked, Handle missed, List<Handle> likely) {
    if (missed.hasCopy() || !isPartOf(locked, missed)) {
      return;
    }
    for (Handle cached : around(locked)) {
      Slots slots = cached.shape();
      for (Handle part : slots == null ? List.<Handle>of() : slots.references()) {
        if (!part.hasCopy() && isPartOf(locked, part) && !likely.contains(part)) {
          likely.add(part);
        }
      }
    }
  }

  private static boolean isPartOf(Handle whole, Handle part) {
    return Ids.isMortal(whole.id())
        && Ids.isMortal(part.id())
        && Ids.partition(part.id()) == Ids.partition(whole.id())
        && Math.abs(Ids.serial(part.id()) - Ids.serial(whole.id())) < Ids.RUN_LENGTH;
  }

  /** Returns {@code start} and then the nearest objects that have copies, good or not. */
  static List<Handle> around(Handle start) {
    List<Handle> found = new ArrayList<>();
    found.add(start);
    for (int i = 0; i < found.size(); i++) {
      Slots slots = found.get(i).shape();
      for (Handle neighbour : slots == null ? List.<Handle>of() : slots.references()) {
        if (found.size() < MAX_NEIGHBOURS && neighbour.hasCopy() && !found.contains(neighbour)) {
          found.add(neighbour);
        }
      }
    }
    return found;
  }
}
