package io.oneheap.runtime.collections.lists;

import io.oneheap.runtime.collections.contents.Orders;
import io.oneheap.runtime.collections.contents.Shell;
import java.util.AbstractQueue;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Objects;
import java.util.Queue;
import java.util.Spliterator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A priority queue in a list, which may be a shared one. Adding or taking an element writes only
 * the slots on one path, and leaves the elements where the JDK's queue would. Not thread-safe, and
 * not for programs.
 */
public class BinaryHeap<E> extends AbstractQueue<E> {
  private final List<E> list;
  private final @Nullable Comparator<? super E> order;
  private final HeapOrder<E> storedOrder = new HeapOrder<>(this::isBefore);

  public BinaryHeap(List<E> list, @Nullable Comparator<? super E> order) {
    this.list = list;
    this.order = order;
  }

  public List<E> list() {
    return list;
  }

  public @Nullable Comparator<? super E> comparator() {
    return order;
  }

  @Override
  public int size() {
    return list.size();
  }

  @Override
  public @Nullable E peek() {
    Iterator<E> oneVersion = list.iterator();
    E least = oneVersion.hasNext() ? oneVersion.next() : null;
    if (least != null && isDisordered()) {
      while (oneVersion.hasNext()) {
        E next = oneVersion.next();
        least = isBefore(next, least) ? next : least;
      }
    }
    return least;
  }

  /** A stored heap may have been built by a release that compared its elements otherwise. */
  private boolean isDisordered() {
    SlotList<?> stored = stored();
    if (stored == null) {
      return false;
    }
    Iterator<E> oneVersion = list.iterator();
    return oneVersion.hasNext()
        && !Orders.isFixed(comparator(), oneVersion.next())
        && !storedOrder.holds(stored);
  }

  private @Nullable SlotList<?> stored() {
    Object backing = list instanceof Shell shell ? shell.oneheapBacking() : list;
    return backing instanceof SlotList<?> slots ? slots : null;
  }

  /** Makes a change that keeps the order. Elements that a program changes in place stay put. */
  private <T extends @Nullable Object> T keepingOrder(Supplier<T> change) {
    SlotList<?> stored = stored();
    boolean wasInOrder = stored != null && storedOrder.isKnown() && storedOrder.holds(stored);
    T result = change.get();
    if (stored != null && wasInOrder) {
      storedOrder.assume(stored);
    }
    return result;
  }

  private void heapify() {
    for (int index = list.size() / 2 - 1; index >= 0; index--) {
      sink(index, list.get(index));
    }
    SlotList<?> stored = stored();
    if (stored != null && !list.isEmpty() && !Orders.isFixed(comparator(), list.get(0))) {
      storedOrder.assume(stored);
    }
  }

  @Override
  public boolean offer(E element) {
    if (!(Objects.requireNonNull(element) instanceof Comparable) && comparator() == null) {
      throw new ClassCastException(element.getClass().getName() + " is not Comparable");
    }
    return keepingOrder(() -> insert(element));
  }

  private boolean insert(E element) {
    // Comparing and storing can throw, so both come before anything moves.
    int place = placeAbove(list.size(), element);
    list.add(element);
    raise(list.size() - 1, place, element);
    return true;
  }

  private int placeAbove(int from, E element) {
    int place = from;
    while (place > 0 && isBefore(element, list.get(parent(place)))) {
      place = parent(place);
    }
    return place;
  }

  private void raise(int from, int place, E element) {
    for (int hole = from; hole > place; hole = parent(hole)) {
      list.set(hole, list.get(parent(hole)));
    }
    if (place != from) {
      list.set(place, element);
    }
  }

  @Override
  public @Nullable E poll() {
    if (!list.isEmpty() && isDisordered()) {
      heapify();
    }
    E first = peek();
    if (first != null) {
      removeAt(0);
    }
    return first;
  }

  private @Nullable E removeAt(int gap) {
    return this.<@Nullable E>keepingOrder(() -> fill(gap));
  }

  /** Fills the gap with the last element. Returns that element if it ends up before the gap. */
  private @Nullable E fill(int gap) {
    E last = list.remove(list.size() - 1);
    if (gap == list.size()) {
      return null;
    }
    list.set(gap, last);
    int place = sink(gap, last) == gap ? placeAbove(gap, last) : gap;
    raise(gap, place, last);
    return place < gap ? last : null;
  }

  /** Moves an element down from where it is, and returns where it ends up. */
  private int sink(int from, E element) {
    int hole = from;
    try {
      for (int size = list.size(); hole < size / 2; ) {
        int child = 2 * hole + 1;
        child += child + 1 < size && isBefore(list.get(child + 1), list.get(child)) ? 1 : 0;
        if (!isBefore(list.get(child), element)) {
          break;
        }
        list.set(hole, list.get(child));
        hole = child;
      }
      return hole;
    } finally {
      if (hole != from) {
        list.set(hole, element);
      }
    }
  }

  @Override
  public void clear() {
    list.clear();
  }

  @Override
  public boolean removeAll(Collection<?> unwanted) {
    return removeIf(unwanted::contains);
  }

  @Override
  public boolean retainAll(Collection<?> wanted) {
    Objects.requireNonNull(wanted);
    return removeIf(element -> !wanted.contains(element));
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    boolean removed = list.removeIf(filter);
    if (removed) {
      heapify();
    }
    return removed;
  }

  @Override
  public Spliterator<E> spliterator() {
    return list.spliterator();
  }

  @Override
  public Iterator<E> iterator() {
    return new Positions();
  }

  static int parent(int index) {
    return (index - 1) / 2;
  }

  @SuppressWarnings("unchecked")
  private boolean isBefore(E a, E b) {
    Comparator<? super E> by = comparator();
    return (by == null ? ((Comparable<? super E>) a).compareTo(b) : by.compare(a, b)) < 0;
  }

  /** Goes through the list, and then through those that its removals have moved behind it. */
  private final class Positions implements Iterator<E> {
    private final Queue<E> overtaken = new ArrayDeque<>(0);
    private ListIterator<E> each = list.listIterator();
    private @Nullable E last;
    private boolean lastWasOvertaken;

    @Override
    public boolean hasNext() {
      return each.hasNext() || !overtaken.isEmpty();
    }

    @Override
    public E next() {
      lastWasOvertaken = !each.hasNext() && !overtaken.isEmpty();
      E element = lastWasOvertaken ? overtaken.remove() : each.next();
      last = element;
      return element;
    }

    @Override
    public void remove() {
      E unwanted = last;
      if (unwanted == null) {
        throw new IllegalStateException();
      }
      last = null;
      if (lastWasOvertaken) {
        removeAt(placeOf(unwanted));
        each = list.listIterator(list.size());
        return;
      }
      each.set(unwanted); // It throws if the list has changed under the iterator.
      int gap = each.previousIndex();
      E moved = removeAt(gap);
      if (moved != null) {
        overtaken.add(moved);
      }
      each = list.listIterator(moved == null ? gap : gap + 1);
    }

    /** A value has no identity in the heap, so an equal one will do. */
    private int placeOf(E element) {
      return IntStream.range(0, list.size())
          .filter(index -> list.get(index) == element)
          .findAny()
          .orElseGet(() -> list.indexOf(element));
    }
  }
}
