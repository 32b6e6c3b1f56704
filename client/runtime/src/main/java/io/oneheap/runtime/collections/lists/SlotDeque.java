package io.oneheap.runtime.collections.lists;

import io.oneheap.runtime.collections.contents.Contents;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link SlotList} that is also worked from its ends. */
public final class SlotDeque<E extends @Nullable Object> extends SlotList<E> implements Deque<E> {
  private final boolean allowsNull;

  public SlotDeque(Contents contents, boolean allowsNull) {
    super(contents);
    this.allowsNull = allowsNull;
  }

  /** The one that allows null is a {@code LinkedList}. */
  @Override
  boolean removesAsItGoes() {
    return allowsNull;
  }

  @Override
  public void add(int index, E element) {
    super.add(index, allowsNull ? element : Objects.requireNonNull(element));
  }

  @Override
  public boolean addAll(int index, Collection<? extends E> added) {
    return super.addAll(index, allowsNull ? added : List.copyOf(added));
  }

  @Override
  public void addFirst(E element) {
    add(0, element);
  }

  @Override
  public void addLast(E element) {
    add(element);
  }

  @Override
  public boolean offerFirst(E element) {
    addFirst(element);
    return true;
  }

  @Override
  public boolean offerLast(E element) {
    return add(element);
  }

  @Override
  public boolean offer(E element) {
    return add(element);
  }

  @Override
  public void push(E element) {
    addFirst(element);
  }

  @Override
  public E element() {
    return getFirst();
  }

  @Override
  public @Nullable E peekFirst() {
    List<E> elements = oneVersion();
    return elements.isEmpty() ? null : elements.get(0);
  }

  @Override
  public @Nullable E peekLast() {
    List<E> elements = oneVersion();
    return elements.isEmpty() ? null : elements.get(elements.size() - 1);
  }

  @Override
  public @Nullable E peek() {
    return peekFirst();
  }

  @Override
  public E remove() {
    return removeFirst();
  }

  @Override
  public E pop() {
    return removeFirst();
  }

  @Override
  public @Nullable E pollFirst() {
    return contents().removal(!isEmpty()) ? removeFirst() : null;
  }

  @Override
  public @Nullable E pollLast() {
    return contents().removal(!isEmpty()) ? removeLast() : null;
  }

  @Override
  public @Nullable E poll() {
    return pollFirst();
  }

  @Override
  public boolean removeFirstOccurrence(@Nullable Object element) {
    return remove(element);
  }

  @Override
  public boolean removeLastOccurrence(@Nullable Object element) {
    int index = lastIndexOf(element);
    if (index >= 0) {
      remove(index);
    }
    return contents().removal(index >= 0);
  }

  @Override
  public Iterator<E> descendingIterator() {
    ListIterator<E> positions = SlotListIterator.fromEnd(this);
    return new Iterator<E>() {
      @Override
      public boolean hasNext() {
        return positions.hasPrevious();
      }

      @Override
      public E next() {
        return positions.previous();
      }

      @Override
      public void remove() {
        positions.remove();
      }
    };
  }
}
