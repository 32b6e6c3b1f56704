package io.oneheap.runtime.collections.lists;

import io.oneheap.node.object.RememberedVersion;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.ReadAhead;
import java.util.BitSet;
import java.util.function.BiPredicate;

/**
 * Finds out whether a shared heap is in this node's order, since another release may have built or
 * changed it. It looks at every element once, and after that at those that other nodes have moved.
 * Thread-safe.
 */
final class HeapOrder<E> {
  private final BiPredicate<E, E> isBefore;

  private final RememberedVersion inOrder = new RememberedVersion();

  HeapOrder(BiPredicate<E, E> isBefore) {
    this.isBefore = isBefore;
  }

  /** Tells whether {@link #holds} would look only at what has changed. */
  boolean isKnown() {
    return inOrder.get() != null;
  }

  /** Follows this node's own change to a heap that was in order. */
  void assume(SlotList<?> list) {
    inOrder.set(list.contents().read());
  }

  boolean holds(SlotList<?> list) {
    Slots version = list.contents().read();
    Slots checked = inOrder.get();
    if (checked == version) {
      return true;
    }
    int size = list.size(version);
    BitSet children = new BitSet();
    if (checked == null) {
      children.set(0, size);
    } else {
      version.diff(checked, slot -> addFamily(slot - list.offset(), children));
    }
    ReadAhead ahead = new ReadAhead(list.contents(), 1);
    ReadAhead parents = new ReadAhead(list.contents(), 1);
    for (int at = children.nextSetBit(1); at > 0 && at < size; at = children.nextSetBit(at + 1)) {
      int slot = list.offset() + at;
      E child = checked == null ? ahead.get(version, slot) : list.contents().get(version, slot);
      int above = list.offset() + BinaryHeap.parent(at);
      E parent =
          checked == null ? parents.get(version, above) : list.contents().get(version, above);
      // Delays that tie may each seem the shorter, as the clock runs between two readings.
      if (isBefore.test(child, parent) && !isBefore.test(parent, child)) {
        return false;
      }
    }
    inOrder.set(version);
    return true;
  }

  private static void addFamily(int index, BitSet children) {
    if (index >= 0) {
      children.set(index);
      children.set(2 * index + 1, 2 * index + 3);
    }
  }
}
