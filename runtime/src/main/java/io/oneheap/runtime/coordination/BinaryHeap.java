package io.oneheap.runtime.coordination;

import java.util.AbstractQueue;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A priority queue in a list, which may be a shared one. Adding or taking an element writes only
 * the slots on one path. Not thread-safe.
 */
final class BinaryHeap<E> extends AbstractQueue<E> {
  final List<E> list;
  final @Nullable Comparator<? super E> order;

  BinaryHeap(List<E> list, @Nullable Comparator<? super E> order) {
    this.list = list;
    this.order = order;
  }

  @Override
  public int size() {
    return list.size();
  }

  @Override
  public @Nullable E peek() {
    return list.isEmpty() ? null : list.get(0);
  }

  @Override
  public boolean offer(E element) {
    if (order == null && !(element instanceof Comparable)) {
      throw new ClassCastException(element.getClass().getName() + " is not Comparable");
    }
    // Comparing and storing can throw, so both come before anything moves.
    int place = list.size();
    while (place > 0 && isBefore(element, list.get(parent(place)))) {
      place = parent(place);
    }
    list.add(element);
    for (int hole = list.size() - 1; hole > place; hole = parent(hole)) {
      list.set(hole, list.get(parent(hole)));
    }
    list.set(place, element);
    return true;
  }

  @Override
  public @Nullable E poll() {
    if (list.isEmpty()) {
      return null;
    }
    E last = list.remove(list.size() - 1);
    if (list.isEmpty()) {
      return last;
    }
    E first = list.get(0);
    sink(0, last);
    return first;
  }

  private void sink(int from, E element) {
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
    } finally {
      if (list.get(hole) != element) {
        list.set(hole, element);
      }
    }
  }

  private void restoreOrder() {
    for (int index = list.size() / 2 - 1; index >= 0; index--) {
      sink(index, list.get(index));
    }
  }

  @Override
  public void clear() {
    list.clear();
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    boolean removed = list.removeIf(filter);
    restoreOrder();
    return removed;
  }

  /** Removing an element reorders the rest, so the iterator is not to be used after that. */
  @Override
  public Iterator<E> iterator() {
    Iterator<E> each = list.iterator();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return each.hasNext();
      }

      @Override
      public E next() {
        return each.next();
      }

      @Override
      public void remove() {
        each.remove();
        restoreOrder();
      }
    };
  }

  private static int parent(int index) {
    return (index - 1) / 2;
  }

  @SuppressWarnings("unchecked")
  private boolean isBefore(E a, E b) {
    return (order == null ? ((Comparable<? super E>) a).compareTo(b) : order.compare(a, b)) < 0;
  }
}
