package io.oneheap.runtime.collections.lists;

import io.oneheap.HeapException;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.Edits;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One call of a list's {@code removeIf}. Many removals cost less together, so those that the JDK
 * makes as it goes are put off until the filter looks at the list or throws.
 */
final class Sieve<E extends @Nullable Object> {
  private final SlotList<E> list;
  private final Contents contents;
  private final BitSet unwanted = new BitSet();
  private Edits seen;
  private List<E> elements;
  private int index;
  private boolean looked;
  private boolean removedAny;

  Sieve(SlotList<E> list) {
    this.list = list;
    contents = list.contents();
    seen = contents.edits();
    elements = list.oneVersion();
  }

  boolean run(Predicate<? super E> filter) {
    for (int left = elements.size(); left > 0; left--, index++) {
      boolean chosen = test(filter); // It may move the index.
      unwanted.set(index, chosen);
    }
    remove();
    return removedAny;
  }

  private boolean test(Predicate<? super E> filter) {
    if (looked) {
      looked = false;
      contents.edits().requireNoResizeSince(seen);
      elements = list.oneVersion();
    }
    E element = elements.get(index);
    boolean removalsAreDue = list.removesAsItGoes() && !unwanted.isEmpty();
    contents.putOff(removalsAreDue ? this::remove : () -> looked = true);
    try {
      return filter.test(element);
    } catch (RuntimeException | Error e) {
      contents.putOff(null);
      if (removalsAreDue && !(e instanceof HeapException)) {
        remove();
      }
      throw e;
    } finally {
      contents.putOff(null);
    }
  }

  private void remove() {
    contents.edits().requireNoResizeSince(seen);
    list.removeIndexes(unwanted);
    removedAny |= !unwanted.isEmpty();
    index -= unwanted.cardinality();
    unwanted.clear();
    seen = contents.edits();
    looked = true;
  }
}
