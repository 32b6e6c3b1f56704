package io.oneheap.runtime.coordination;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.state.Handle;
import io.oneheap.runtime.calls.TaskHooks;
import io.oneheap.runtime.collections.lists.BinaryHeap;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.DelayQueue;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Every blocking and concurrent queue: a shareable collection under a {@link Gauge}. A bulk call is
 * one batch, and an iterator walks the elements as they were when it was made.
 */
final class GuardedQueue<E> extends QueueEnds<E> implements Assembly {
  /** The object that the program holds, which forwards to this. */
  private final Object substitute;

  final boolean fair;
  private @Nullable Handle handle;

  GuardedQueue(Object substitute, Gauge gauge, Queue<E> elements, int capacity, boolean fair) {
    super(gauge, elements, capacity, fair, substitute instanceof DelayQueue);
    this.substitute = substitute;
    this.fair = fair;
  }

  @Override
  public int size() {
    return gauge.read(elements::size);
  }

  @Override
  public int remainingCapacity() {
    return elements instanceof BinaryHeap ? capacity : capacity - size();
  }

  public @Nullable Comparator<? super E> comparator() {
    return elements instanceof BinaryHeap<E> heap ? heap.comparator() : null;
  }

  @Override
  public boolean contains(@Nullable Object element) {
    return element != null && gauge.read(() -> elements.contains(element));
  }

  @Override
  public boolean addAll(Collection<? extends E> added) {
    requireOther(added);
    List<E> all = List.copyOf(added);
    all.forEach(this::handOver);
    change(
        () -> !all.isEmpty(),
        () -> {
          int room = capacity - elements.size();
          elements.addAll(all.subList(0, Math.min(room, all.size())));
          if (room < all.size()) {
            throw full();
          }
          return true;
        });
    return !all.isEmpty();
  }

  @Override
  public int drainTo(Collection<? super E> target) {
    return drainTo(target, Integer.MAX_VALUE);
  }

  @Override
  public int drainTo(Collection<? super E> target, int limit) {
    requireOther(target);
    Integer drained =
        change(
            () -> limit > 0 && hasHeadToTake(),
            () -> {
              int count = 0;
              for (; count < limit && hasHeadToTake(); count++) {
                target.add(elements.element());
                TaskHooks.take(elements.remove());
              }
              return count;
            });
    return drained == null ? 0 : drained;
  }

  private void requireOther(Collection<?> other) {
    if (requireNonNull((Object) other) == substitute) {
      throw new IllegalArgumentException("A queue cannot be added or drained to itself.");
    }
  }

  @Override
  public void clear() {
    change(
        () -> !elements.isEmpty(),
        () -> {
          elements.clear();
          return true;
        });
  }

  @Override
  public boolean removeAll(Collection<?> unwanted) {
    return removeIf(unwanted::contains);
  }

  @Override
  public boolean retainAll(Collection<?> wanted) {
    requireNonNull(wanted);
    return removeIf(element -> !wanted.contains(element));
  }

  /** As in the JDK, the filter runs with no lock held. */
  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    Predicate<E> unwanted = anyOf(now().stream().filter(filter).toList());
    return change(() -> elements.stream().anyMatch(unwanted), () -> elements.removeIf(unwanted))
        != null;
  }

  /** Matches these very elements. A value has no identity in the heap, so an equal one will do. */
  private Predicate<E> anyOf(List<E> chosen) {
    Set<E> objects = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<E> values = new HashSet<>();
    chosen.forEach(each -> (isValue(each) ? values : objects).add(each));
    return each -> objects.contains(each) || (isValue(each) && values.contains(each));
  }

  private boolean isValue(E element) {
    return handle != null && Shared.handleOf(element) == null;
  }

  private List<E> now() {
    return gauge.read(this::copy);
  }

  private List<E> copy() {
    List<E> all = new ArrayList<>(elements);
    all.forEach(TaskHooks::receive);
    return all;
  }

  @Override
  public Object[] toArray() {
    return now().toArray();
  }

  @Override
  public <T> T[] toArray(T[] array) {
    return now().toArray(array);
  }

  @Override
  public Iterator<E> iterator() {
    return new Walk(false);
  }

  @Override
  public Iterator<E> descendingIterator() {
    return new Walk(true);
  }

  @Override
  public Spliterator<E> spliterator() {
    int ordered = elements instanceof BinaryHeap ? 0 : Spliterator.ORDERED;
    return Spliterators.spliterator(this, ordered | Spliterator.NONNULL | Spliterator.CONCURRENT);
  }

  @Override
  public @Nullable Object[] oneheapParts() {
    if (delays) {
      gauge.read(() -> new ArrayList<>(elements)).forEach(Delays::requireCommonClock);
    }
    // The gauge is first, so any change to the elements after they are read moves its number.
    return new @Nullable Object[] {gauge, stored(), capacity, fair, comparator()};
  }

  private Object stored() {
    if (elements instanceof ChunkedDeque<E> chunks) {
      return chunks.ends;
    }
    return elements instanceof BinaryHeap<E> heap ? heap.list() : elements;
  }

  @Override
  public @Nullable Handle oneheapHandle() {
    return handle;
  }

  @Override
  public void oneheapHandle(@Nullable Handle attached) {
    handle = attached;
  }

  /** Returns the JDK's own queue with these elements, which needs no agent to deserialize. */
  public Object writeReplace() {
    return QueueSubstitute.of(substitute).plainCopy(this);
  }

  private final class Walk implements Iterator<E> {
    private final List<E> seen = now();
    private final boolean descending;

    /** The number of elements that have been returned and not removed. */
    private int passed;

    private int next;
    private @Nullable E last;

    Walk(boolean descending) {
      this.descending = descending;
      if (descending) {
        Collections.reverse(seen);
      }
    }

    @Override
    public boolean hasNext() {
      return next < seen.size();
    }

    @Override
    public E next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      passed++;
      E element = seen.get(next++);
      last = element;
      return element;
    }

    @Override
    public void remove() {
      if (last == null) {
        throw new IllegalStateException();
      }
      Predicate<E> same = anyOf(List.of(last));
      last = null;
      passed--;
      int expected = descending ? seen.size() - next : passed;
      change(() -> elements.stream().anyMatch(same), () -> removeNearest(same, expected));
    }

    /** An element may be there twice, and other threads may have moved it. */
    private boolean removeNearest(Predicate<E> same, int expected) {
      List<E> all = new ArrayList<>(elements);
      int nearest =
          IntStream.range(0, all.size())
              .filter(index -> same.test(all.get(index)))
              .reduce((a, b) -> Math.abs(a - expected) <= Math.abs(b - expected) ? a : b)
              .orElseThrow();
      Iterator<E> each = elements.iterator();
      for (int i = 0; i <= nearest; i++) {
        each.next();
      }
      each.remove();
      return true;
    }
  }
}
