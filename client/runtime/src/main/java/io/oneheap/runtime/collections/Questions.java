package io.oneheap.runtime.collections;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.ThreadLocks;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Notes what the program asks about a whole collection under an unshared lock, since its next
 * addition may rest on the answer. Only a shell can tell those questions from the ones that its
 * backing asks itself.
 */
final class Questions {
  /** The methods whose answers any new element may change. */
  static final Set<String> WHOLE =
      Set.of(
          "size",
          "iterator",
          "stream",
          "forEach",
          "toArray",
          "keySet",
          "values",
          "entrySet",
          "getLast",
          "peekLast",
          "last",
          "lastKey",
          "lastEntry");

  private Questions() {}

  /** Precedes one of those, so that it notes no version that is newer than the answer. */
  static void beforeWhole(Object backing) {
    if (ThreadLocks.current().any()) {
      note((Backing) backing, false);
    }
  }

  static void beforeIsEmpty(Object backing) {
    if (ThreadLocks.current().any()) {
      note((Backing) backing, true);
    }
  }

  static void afterContains(boolean found, Object backing) {
    if (backing instanceof List && Places.areNoted()) {
      Places.sawWhetherIn(((Backing) backing).contents().handle().id(), found);
    }
  }

  private static void note(Backing backing, boolean onlyIfEmpty) {
    Contents contents = backing.contents();
    isEmpty(backing); // If the collection has a lock of its own, this brings its latest version.
    Slots version = contents.read();
    if (!onlyIfEmpty || isEmpty(backing)) {
      contents.sawLength(version);
    } else {
      Places.sawElements(contents.handle().id());
    }
  }

  private static boolean isEmpty(Backing backing) {
    return backing instanceof Map<?, ?> map ? map.isEmpty() : ((Collection<?>) backing).isEmpty();
  }
}
