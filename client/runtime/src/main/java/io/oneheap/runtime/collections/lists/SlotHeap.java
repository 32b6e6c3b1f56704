package io.oneheap.runtime.collections.lists;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.Contents;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A priority queue whose slots are the comparator and then a {@link BinaryHeap}. */
public final class SlotHeap<E> extends BinaryHeap<E> implements Backing {
  private static final int COMPARATOR = 0;

  private final Contents contents;

  public SlotHeap(Contents contents) {
    super(new Elements<>(contents), null);
    this.contents = contents;
    contents.hasShape(COMPARATOR + 1, 1);
  }

  @Override
  public Contents contents() {
    return contents;
  }

  @Override
  public @Nullable Comparator<? super E> comparator() {
    return contents.get(contents.read(), COMPARATOR);
  }

  @Override
  public boolean addAll(Collection<? extends E> added) {
    if (isBackingOf(added)) {
      throw new IllegalArgumentException("A queue cannot be added to itself.");
    }
    List<E> all = List.copyOf(added);
    if (!all.isEmpty()) {
      contents.encodeAll(all.toArray()); // Shares all of them, or none.
    }
    return super.addAll(all);
  }

  @Override
  public @Nullable E poll() {
    return contents.removal(!isEmpty()) ? super.poll() : null;
  }

  @Override
  public boolean remove(@Nullable Object element) {
    return contents.removal(super.remove(element));
  }

  private static final class Elements<E> extends SlotList<E> {
    Elements(Contents contents) {
      super(contents);
    }

    @Override
    int offset() {
      return COMPARATOR + 1;
    }

    @Override
    int size(Slots version) {
      return version.length() - offset();
    }
  }
}
