package io.oneheap.runtime.collections.lists;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Edits;
import java.util.ConcurrentModificationException;
import org.jspecify.annotations.Nullable;

/**
 * A sublist. It fails once the list is resized other than through it. Another node's removal and
 * addition look just like replacements, so a write fails too after those, if they were in the
 * range.
 */
final class SlotRange<E extends @Nullable Object> extends SlotList<E> {
  /** The latest version that is known to have the range where it was, and the edits until then. */
  private record Checked(Slots version, Edits edits) {}

  private final SlotList<E> parent;
  private final int offset;
  private int size;
  private Checked checked;

  SlotRange(SlotList<E> parent, int offset, int size, Slots version) {
    super(parent.contents());
    this.parent = parent;
    this.offset = offset;
    this.size = size;
    checked = new Checked(version, contents().edits());
  }

  @Override
  int offset() {
    return offset;
  }

  @Override
  boolean removesAsItGoes() {
    return parent.removesAsItGoes();
  }

  @Override
  int size(Slots version) {
    contents().edits().requireNoResizeSince(checked.edits);
    if (version.length() != checked.version.length()) {
      throw new ConcurrentModificationException();
    }
    return size;
  }

  @Override
  void requireInPlace() {
    int[] changed = {0};
    contents()
        .read()
        .diff(
            checked.version, slot -> changed[0] += slot >= offset && slot < offset + size ? 1 : 0);
    if (changed[0] > contents().edits().replacementsSince(checked.edits)) {
      throw new ConcurrentModificationException(
          "Another thread has changed the list under this sublist. Take the sublist again.");
    }
    check();
  }

  private void check() {
    checked = new Checked(contents().read(), contents().edits());
  }

  @Override
  public E set(int index, E element) {
    E previous = super.set(index, element);
    check();
    return previous;
  }

  @Override
  void splice(int slot, int removed, int inserted) {
    requireInPlace();
    parent.splice(slot, removed, inserted);
    size += inserted - removed;
    check();
  }
}
