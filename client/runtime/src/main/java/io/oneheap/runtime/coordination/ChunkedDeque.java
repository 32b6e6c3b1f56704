package io.oneheap.runtime.coordination;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.sharing.Shared;
import java.util.AbstractQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A queue's elements, in a chain of small shareable lists. The heap stores and sends each list
 * apart, so a change at either end costs the same at any length. The caller holds the queue's lock.
 *
 * <p>A removed element leaves a null behind, until its whole chunk goes. So no two elements ever
 * have the same {@link Place}, even if they are equal.
 */
@SuppressWarnings("unchecked") // Each list has slots of several types.
final class ChunkedDeque<E> extends AbstractQueue<E> implements Deque<E> {
  // The slots of the list of ends. A chunk has its neighbours in the first two, or null.
  private static final int FRONT = 0;
  private static final int BACK = 1;
  private static final int SIZE = 2;

  // A chunk's other slots. Only a queue's sole chunk may have no elements.
  private static final int USE = 2;
  private static final int ELEMENTS = 3;

  /** A chunk's use is the weight of all that was ever added, plus this for each at its front. */
  private static final int ADDED_AT_FRONT = 1 << 16;

  /** A chunk takes no more elements past this weight, which stands for its bytes. */
  private static final int FULL_WEIGHT = 12 << 10;

  private static final int LEAST_WEIGHT = FULL_WEIGHT / 128;

  /** Other large values than strings are weighed only once the heap has them. */
  private static final int FULL_BYTES = 256 << 10;

  /** Where an element is. Its number counts from the first that was added at the chunk's back. */
  record Place<E>(List<@Nullable Object> chunk, int number, E element) {
    private int slot() {
      return ELEMENTS + addedAtFront(chunk) + number;
    }
  }

  private final Supplier<List<@Nullable Object>> lists;
  final List<@Nullable Object> ends;

  /** Takes the {@link #ends} of an existing queue. */
  ChunkedDeque(Supplier<List<@Nullable Object>> lists, List<@Nullable Object> ends) {
    this.lists = lists;
    this.ends = ends;
  }

  ChunkedDeque(Supplier<List<@Nullable Object>> lists) {
    this(lists, lists.get());
    List<@Nullable Object> chunk = newChunk();
    ends.addAll(List.of(chunk, chunk, 0));
  }

  private List<@Nullable Object> newChunk() {
    List<@Nullable Object> chunk = lists.get();
    chunk.addAll(Arrays.asList(null, null, 0));
    return chunk;
  }

  private List<@Nullable Object> end(int side) {
    return (List<@Nullable Object>) requireNonNull(ends.get(side));
  }

  private static @Nullable List<@Nullable Object> neighbour(
      List<@Nullable Object> chunk, int side) {
    return (List<@Nullable Object>) chunk.get(side);
  }

  private static int opposite(int side) {
    return FRONT + BACK - side;
  }

  private static int number(List<@Nullable Object> list, int slot) {
    return (Integer) requireNonNull(list.get(slot));
  }

  private static void increase(List<@Nullable Object> list, int slot, int amount) {
    list.set(slot, number(list, slot) + amount);
  }

  private static int weight(Object element) {
    int length = element instanceof String text ? text.length() : 0;
    return Math.max(LEAST_WEIGHT, Math.min(length, FULL_WEIGHT));
  }

  private static int addedAtFront(List<@Nullable Object> chunk) {
    return number(chunk, USE) / ADDED_AT_FRONT;
  }

  /** Returns the weight that a chunk still takes. */
  private static int room(List<@Nullable Object> chunk) {
    Handle shared = Shared.handleOf(chunk);
    return shared != null && Shared.read(shared).weightBytes() >= FULL_BYTES
        ? 0
        : FULL_WEIGHT - number(chunk, USE) % ADDED_AT_FRONT;
  }

  private static boolean isFull(List<@Nullable Object> chunk) {
    return room(chunk) <= 0;
  }

  private static void addTo(List<@Nullable Object> chunk, int side, Object element) {
    chunk.add(side == FRONT ? ELEMENTS : chunk.size(), element);
    increase(chunk, USE, weight(element) + (side == FRONT ? ADDED_AT_FRONT : 0));
  }

  /** Makes a new chunk next to one that does not yet refer to it. */
  private List<@Nullable Object> newChunkBeside(List<@Nullable Object> chunk, int side) {
    List<@Nullable Object> next = newChunk();
    next.set(opposite(side), chunk);
    return next;
  }

  /** The first write shares the element, so nothing changes if that is refused. */
  private boolean insert(int side, E element) {
    requireNonNull(element);
    List<@Nullable Object> chunk = end(side);
    if (isFull(chunk)) {
      List<@Nullable Object> next = newChunkBeside(chunk, side);
      addTo(next, side, element);
      chunk.set(side, next);
      ends.set(side, next);
      unlinkIfEmpty(chunk);
    } else {
      addTo(chunk, side, element);
    }
    increase(ends, SIZE, 1);
    return true;
  }

  /** Adds none if one cannot be shared, since one write shares them all. */
  @Override
  public boolean addAll(Collection<? extends E> added) {
    List<E> all = List.copyOf(added);
    if (all.isEmpty()) {
      return false;
    }
    List<@Nullable Object> last = end(BACK);
    long weight = all.stream().mapToLong(ChunkedDeque::weight).sum();
    if (weight <= room(last)) {
      last.addAll(all);
      increase(last, USE, (int) weight);
    } else {
      appendChunks(last, all);
    }
    increase(ends, SIZE, all.size());
    return true;
  }

  private void appendChunks(List<@Nullable Object> last, List<E> all) {
    List<@Nullable Object> first = newChunkBeside(last, BACK);
    List<@Nullable Object> chunk = first;
    for (E element : all) {
      if (isFull(chunk)) {
        List<@Nullable Object> next = newChunkBeside(chunk, BACK);
        chunk.set(BACK, next);
        chunk = next;
      }
      addTo(chunk, BACK, element);
    }
    last.set(BACK, first);
    ends.set(BACK, chunk);
    unlinkIfEmpty(last);
  }

  private E removeAt(List<@Nullable Object> chunk, int slot) {
    Object element = requireNonNull(chunk.set(slot, null));
    increase(ends, SIZE, -1);
    unlinkIfEmpty(chunk);
    return (E) element;
  }

  private void unlinkIfEmpty(List<@Nullable Object> chunk) {
    if ((chunk.get(FRONT) != null || chunk.get(BACK) != null) && outerSlot(chunk, BACK) < 0) {
      for (int side = FRONT; side <= BACK; side++) {
        List<@Nullable Object> beside = neighbour(chunk, side);
        Object beyond = chunk.get(opposite(side));
        if (beside == null) {
          ends.set(side, beyond);
        } else {
          beside.set(opposite(side), beyond);
        }
      }
    }
  }

  /** Returns the slot of the element that is nearest to a side, or -1 if there is none. */
  private static int outerSlot(List<@Nullable Object> chunk, int side) {
    for (int passed = 0, size = chunk.size(); ELEMENTS + passed < size; passed++) {
      int slot = side == FRONT ? ELEMENTS + passed : size - 1 - passed;
      if (chunk.get(slot) != null) {
        return slot;
      }
    }
    return -1;
  }

  /** Returns every element's place, from the front. */
  List<Place<E>> places() {
    List<Place<E>> places = new ArrayList<>();
    for (Walk walk = new Walk(FRONT); walk.hasNext(); ) {
      places.add(walk.nextPlace());
    }
    return places;
  }

  /**
   * Starts a walk that gives one chunk's places at each call, and at last none. The queue may
   * change between the calls, and the walk still meets each element that stays.
   */
  Supplier<List<Place<E>>> chunks(boolean descending) {
    return new Walk(descending ? BACK : FRONT)::nextPlaces;
  }

  /** Returns those places whose elements are still in the queue. */
  List<Place<E>> stillTaken(List<Place<E>> places) {
    Set<Object> unlinked = Collections.newSetFromMap(new IdentityHashMap<>());
    places.forEach(place -> unlinked.add(place.chunk));
    for (List<@Nullable Object> chunk = end(FRONT);
        chunk != null && !unlinked.isEmpty();
        chunk = neighbour(chunk, BACK)) {
      unlinked.remove(chunk);
    }
    return places.stream()
        .filter(place -> !unlinked.contains(place.chunk) && isTaken(place.chunk, place.slot()))
        .toList();
  }

  /** A slot is gone altogether if {@code atomically} has undone its addition. */
  private static boolean isTaken(List<@Nullable Object> chunk, int slot) {
    return slot >= ELEMENTS && slot < chunk.size() && chunk.get(slot) != null;
  }

  void removeAt(Place<E> place) {
    removeAt(place.chunk, place.slot());
  }

  Place<E> firstPlace() {
    List<@Nullable Object> chunk = end(FRONT);
    int slot = outerSlot(chunk, FRONT);
    return new Place<>(
        chunk, slot - ELEMENTS - addedAtFront(chunk), (E) requireNonNull(chunk.get(slot)));
  }

  /** Undoes the removal of the first element, so that open iterators still find it. */
  void restore(Place<E> first) {
    List<@Nullable Object> front = end(FRONT);
    boolean wasUnlinked = first.chunk != front && outerSlot(first.chunk, BACK) < 0;
    first.chunk.set(first.slot(), first.element);
    increase(ends, SIZE, 1);
    if (wasUnlinked) {
      first.chunk.set(BACK, front);
      front.set(FRONT, first.chunk);
      ends.set(FRONT, first.chunk);
      unlinkIfEmpty(front);
    }
  }

  private @Nullable E peek(int side) {
    return isEmpty() ? null : (E) end(side).get(outerSlot(end(side), side));
  }

  private @Nullable E poll(int side) {
    return isEmpty() ? null : removeAt(end(side), outerSlot(end(side), side));
  }

  private boolean removeOccurrence(int side, @Nullable Object element) {
    for (Iterator<E> walk = new Walk(side); element != null && walk.hasNext(); ) {
      if (element.equals(walk.next())) {
        walk.remove();
        return true;
      }
    }
    return false;
  }

  @Override
  public int size() {
    return number(ends, SIZE);
  }

  /** Adds nothing, so that a full store accepts it. */
  @Override
  public void clear() {
    List<@Nullable Object> chunk = end(FRONT);
    Collections.fill(chunk.subList(ELEMENTS, chunk.size()), null);
    chunk.set(BACK, null);
    ends.set(BACK, chunk);
    ends.set(SIZE, 0);
  }

  @Override
  public Iterator<E> iterator() {
    return new Walk(FRONT);
  }

  @Override
  public Iterator<E> descendingIterator() {
    return new Walk(BACK);
  }

  @Override
  public boolean offer(E element) {
    return insert(BACK, element);
  }

  @Override
  public boolean offerFirst(E element) {
    return insert(FRONT, element);
  }

  @Override
  public boolean offerLast(E element) {
    return insert(BACK, element);
  }

  @Override
  public void addFirst(E element) {
    insert(FRONT, element);
  }

  @Override
  public void addLast(E element) {
    insert(BACK, element);
  }

  @Override
  public void push(E element) {
    insert(FRONT, element);
  }

  @Override
  public @Nullable E poll() {
    return poll(FRONT);
  }

  @Override
  public @Nullable E pollFirst() {
    return poll(FRONT);
  }

  @Override
  public @Nullable E pollLast() {
    return poll(BACK);
  }

  @Override
  public E pop() {
    return remove();
  }

  @Override
  public E removeFirst() {
    return remove();
  }

  @Override
  public E removeLast() {
    return QueueEnds.present(poll(BACK));
  }

  @Override
  public @Nullable E peek() {
    return peek(FRONT);
  }

  @Override
  public @Nullable E peekFirst() {
    return peek(FRONT);
  }

  @Override
  public @Nullable E peekLast() {
    return peek(BACK);
  }

  @Override
  public E getFirst() {
    return element();
  }

  @Override
  public E getLast() {
    return QueueEnds.present(peek(BACK));
  }

  @Override
  public boolean removeFirstOccurrence(@Nullable Object element) {
    return removeOccurrence(FRONT, element);
  }

  @Override
  public boolean removeLastOccurrence(@Nullable Object element) {
    return removeOccurrence(BACK, element);
  }

  /** Goes from one side to the other. It reads a whole chunk at once, which fetches ahead. */
  private final class Walk implements Iterator<E> {
    private final int from;
    private final Deque<Place<E>> ahead = new ArrayDeque<>();
    private @Nullable List<@Nullable Object> nextChunk;
    private @Nullable Place<E> last;

    Walk(int from) {
      this.from = from;
      nextChunk = end(from);
    }

    @Override
    public boolean hasNext() {
      while (ahead.isEmpty() && nextChunk != null) {
        List<@Nullable Object> chunk = nextChunk;
        @Nullable Object[] slots = chunk.toArray();
        int origin = ELEMENTS + addedAtFront(chunk);
        for (int slot = ELEMENTS; slot < slots.length; slot++) {
          if (slots[slot] != null) {
            ahead.add(new Place<>(chunk, slot - origin, (E) slots[slot]));
          }
        }
        nextChunk = neighbour(chunk, opposite(from));
      }
      return !ahead.isEmpty();
    }

    Place<E> nextPlace() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      last = from == FRONT ? ahead.removeFirst() : ahead.removeLast();
      return last;
    }

    List<Place<E>> nextPlaces() {
      List<Place<E>> places = new ArrayList<>();
      for (boolean more = hasNext(); more; more = !ahead.isEmpty()) {
        places.add(nextPlace());
      }
      return places;
    }

    @Override
    public E next() {
      return nextPlace().element;
    }

    @Override
    public void remove() {
      removeAt(requireNonNull(last));
    }
  }
}
