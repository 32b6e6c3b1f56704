package io.oneheap.runtime.collections.lists;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.ReadAhead;
import io.oneheap.runtime.collections.contents.Walk;
import io.oneheap.runtime.sharing.Places;
import java.util.ListIterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One {@link Walk} over a list. */
final class SlotListIterator<E extends @Nullable Object> implements ListIterator<E> {
  private static final int NONE = -1;

  private final SlotList<E> list;
  private final Walk walk;
  private final ReadAhead reader;
  private int size;
  private int next;
  private int last = NONE;

  SlotListIterator(SlotList<E> list, int index) {
    this.list = list;
    walk = new Walk(list.contents(), 0);
    reader = new ReadAhead(list.contents(), 1);
    size = list.size(walk.version());
    next = Objects.checkIndex(index, size + 1);
  }

  static <E extends @Nullable Object> ListIterator<E> fromEnd(SlotList<E> list) {
    SlotListIterator<E> iterator = new SlotListIterator<>(list, 0);
    iterator.next = iterator.size;
    return iterator;
  }

  @Override
  public boolean hasNext() {
    return next != (walk.isResizedByThisThread() ? list.size() : size);
  }

  @Override
  public E next() {
    Slots version = walk.version();
    if (next == size) {
      throw new NoSuchElementException();
    }
    E element = reader.get(version, list.offset() + next);
    last = next++;
    saw(version);
    return element;
  }

  @Override
  public boolean hasPrevious() {
    return next > 0;
  }

  @Override
  public E previous() {
    Slots version = walk.version();
    if (next == 0) {
      throw new NoSuchElementException();
    }
    E element = list.contents().get(version, list.offset() + next - 1);
    last = --next;
    saw(version);
    return element;
  }

  private void saw(Slots version) {
    int slot = list.offset() + last;
    Places.sawKey(list.contents().handle().id(), slot, version, slot);
  }

  @Override
  public int nextIndex() {
    return next;
  }

  @Override
  public int previousIndex() {
    return next - 1;
  }

  @Override
  public void remove() {
    list.remove(lastToChange());
    walk.changed();
    size--;
    next = last;
    last = NONE;
  }

  @Override
  public void set(E element) {
    list.set(lastToChange(), element);
    walk.changed();
  }

  @Override
  public void add(E element) {
    walk.versionToChange(list.offset() + next);
    list.add(next, element);
    walk.changed();
    size++;
    next++;
    last = NONE;
  }

  private int lastToChange() {
    if (last == NONE) {
      throw new IllegalStateException();
    }
    walk.versionToChange(list.offset() + last);
    return last;
  }
}
