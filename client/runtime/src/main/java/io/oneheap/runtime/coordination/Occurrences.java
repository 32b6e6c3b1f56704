package io.oneheap.runtime.coordination;

import io.oneheap.runtime.calls.TaskHooks;
import io.oneheap.runtime.collections.lists.BinaryHeap;
import io.oneheap.runtime.coordination.ChunkedDeque.Place;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A queue's elements at one time, by index. Removing one later removes that very occurrence if it
 * is still there, and never an equal one.
 */
final class Occurrences<E> {
  private final GuardedQueue<E> queue;
  private final List<E> seen = new ArrayList<>();
  private final List<Place<E>> places = new ArrayList<>();

  /** Only for a queue that has no places. */
  private final BitSet removed = new BitSet();

  /** The gauge and the size, as they would be if nothing but this had changed the queue. */
  private long changesSeen;

  private int sizeSeen;

  Occurrences(GuardedQueue<E> queue) {
    this.queue = queue;
    queue.read(this::look);
    seen.forEach(TaskHooks::receive);
  }

  private boolean look() {
    changesSeen = queue.gauge.value();
    if (queue.elements instanceof ChunkedDeque<E> chunks) {
      places.addAll(chunks.places());
      places.forEach(place -> seen.add(place.element()));
    } else {
      seen.addAll(queue.elements);
    }
    sizeSeen = seen.size();
    return true;
  }

  int size() {
    return seen.size();
  }

  E get(int index) {
    return seen.get(index);
  }

  /** Removes these in one batch, and returns whether any was still there. */
  boolean remove(BitSet indexes) {
    if (queue.elements instanceof ChunkedDeque) {
      return queue.removeAt(indexes.stream().mapToObj(places::get).toList());
    }
    return queue.change(() -> !find(indexes, 0).isEmpty(), () -> removeFound(indexes)) != null;
  }

  private boolean removeFound(BitSet indexes) {
    BitSet found = find(indexes, 1);
    if (found.cardinality() == 1) { // This leaves the rest of a heap where the JDK does.
      Iterator<E> each = queue.elements.iterator();
      IntStream.range(0, found.length()).forEach(position -> each.next());
      each.remove();
    } else {
      int[] position = {0};
      queue.elements.removeIf(any -> found.get(position[0]++));
    }
    removed.or(indexes);
    changesSeen += found.cardinality();
    sizeSeen -= found.cardinality();
    return true;
  }

  /** Returns where some elements are now, given how far this change has moved the gauge. */
  private BitSet find(BitSet indexes, int moved) {
    BitSet found = new BitSet();
    boolean isHeap = queue.elements instanceof BinaryHeap;
    if (!isHeap && queue.gauge.value() == changesSeen + moved) {
      int position = 0;
      for (int index = 0; index < indexes.length(); index++) {
        found.set(position, indexes.get(index));
        position += removed.get(index) ? 0 : 1;
      }
      return found;
    }
    // In a priority queue, as in the JDK's, the occurrences of one element are all alike.
    Map<Object, Integer> wanted = new HashMap<>();
    indexes.stream().forEach(index -> wanted.merge(keyOf(seen.get(index)), 1, Integer::sum));
    List<E> now = new ArrayList<>(queue.elements);
    for (int position = 0; position < now.size(); position++) {
      Object key = keyOf(now.get(position));
      if (wanted.containsKey(key) && wanted.merge(key, -1, Integer::sum) >= 0) {
        found.set(position);
        if (!isHeap) {
          requireSame(key, now, position, moved);
        }
      }
    }
    return found;
  }

  /**
   * A queue that an earlier release stored as one deque cannot tell equal elements apart. So the
   * one that was met must be the only one, and be too far from the ends to have been put back.
   */
  private void requireSame(Object key, List<E> now, int position, int moved) {
    long changes = queue.gauge.value() - moved - changesSeen;
    long added = (changes + now.size() - sizeSeen + 1) / 2;
    boolean mayBeBack =
        changes > added
            && (position >= now.size() - added || (queue.isDeque() && position < added));
    long before =
        IntStream.range(0, seen.size())
            .filter(index -> !removed.get(index) && keyOf(seen.get(index)).equals(key))
            .count();
    if (mayBeBack || before > 1 || now.stream().map(this::keyOf).filter(key::equals).count() > 1) {
      throw new ConcurrentModificationException(
          "Nothing was removed. This queue has changed, and the release that stored it kept nothing"
              + " that tells this element from an equal one. Drain it into a new queue.");
    }
  }

  /** A value has no identity in the heap, so an equal one will do. */
  private Object keyOf(E element) {
    boolean isValue = queue.oneheapHandle() != null && Shared.handleOf(element) == null;
    return isValue ? element : new Identity(element);
  }

  private record Identity(Object object) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Identity identity && identity.object == object;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(object);
    }
  }

  Iterator<E> iterator(boolean descending) {
    return new Iterator<>() {
      private int passed;
      private int last = -1;

      @Override
      public boolean hasNext() {
        return passed < seen.size();
      }

      @Override
      public E next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        last = descending ? seen.size() - 1 - passed : passed;
        passed++;
        return seen.get(last);
      }

      @Override
      public void remove() {
        if (last < 0) {
          throw new IllegalStateException();
        }
        BitSet one = new BitSet();
        one.set(last);
        last = -1;
        Occurrences.this.remove(one);
      }
    };
  }
}
