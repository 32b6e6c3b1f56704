package io.oneheap.runtime.collections;

import static io.oneheap.runtime.collections.Contents.cast;

import io.oneheap.UnshareableException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One way to keep a collection in the heap.
 *
 * @param backingType the class of what {@code back} returns
 * @param values lists the Java values in a shell's plain state, or throws {@link
 *     UnshareableException}
 * @param image lays those values out, once encoded, as the first version's slots
 */
record Storage(
    Class<? extends Backing> backingType,
    Function<Contents, Backing> back,
    Function<Shell, @Nullable Object[]> values,
    BiFunction<Shell, @Nullable Object[], @Nullable Object[]> image) {

  private Storage(
      Class<? extends Backing> backingType,
      Function<Contents, Backing> back,
      Function<Shell, @Nullable Object[]> slots) {
    this(backingType, back, slots, (shell, values) -> values);
  }

  static final Storage LIST = sequence(SlotList.class, SlotList::new);
  static final Storage LINKED_LIST =
      sequence(SlotDeque.class, slots -> new SlotDeque<>(slots, true));
  static final Storage DEQUE = sequence(SlotDeque.class, slots -> new SlotDeque<>(slots, false));
  static final Storage LOCKING_LIST = sequence(LockingList.class, LockingList::new);

  static final Storage HASHED =
      new Storage(
          HashedMap.class,
          HashedMap::new,
          Storage::pairs,
          (shell, pairs) -> HashedMap.image(pairs));

  static final Storage LINKED =
      new Storage(
          AccessedMap.class,
          AccessedMap::new,
          Storage::pairs,
          (map, pairs) -> AccessedMap.image(pairs, Blanks.keepsAccessOrder(map)));

  static final Storage SORTED =
      new Storage(
          SortedSlotMap.class,
          SortedSlotMap::new,
          sorted -> headed(comparator(sorted), pairs(sorted)));

  static final Storage BY_CONSTANT =
      new Storage(
          EnumSlotMap.class,
          EnumSlotMap::new,
          map -> EnumSlotMap.values(Blanks.keyTypeOf(map), pairs(map)));

  static final Storage HEAP =
      new Storage(
          SlotHeap.class, SlotHeap::new, queue -> headed(comparator(queue), elements(queue)));

  static final Storage BUCKETS =
      new Storage(
          BucketMap.class,
          BucketMap::new,
          collection -> BucketMap.requireKeys(pairs(collection)),
          (map, pairs) -> new Object[0]);

  static final Storage HASHED_SET = HASHED.keys(SharedSet.class, map -> new SharedSet<>(cast(map)));
  static final Storage LINKED_SET = LINKED.keys(LinkedSet.class, map -> new LinkedSet<>(cast(map)));
  static final Storage BUCKET_SET =
      BUCKETS.keys(SharedSet.class, map -> new SharedSet<>(cast(map)));
  static final Storage SORTED_SET =
      SORTED.keys(SortedKeys.class, map -> new SortedKeys<>(cast(map), true));

  private static Storage sequence(Class<? extends Backing> type, Function<Contents, Backing> back) {
    return new Storage(type, back, Storage::elements);
  }

  /** Returns this way to keep a map, used for a set. */
  private Storage keys(Class<? extends Backing> type, UnaryOperator<Backing> keys) {
    return new Storage(type, back.andThen(keys), values, image);
  }

  private static @Nullable Comparator<?> comparator(Object sorted) {
    if (sorted instanceof PriorityQueue<?> queue) {
      return queue.comparator();
    }
    return sorted instanceof SortedMap<?, ?> map
        ? map.comparator()
        : ((SortedSet<?>) sorted).comparator();
  }

  static @Nullable Object[] headed(@Nullable Object header, @Nullable Object[] rest) {
    @Nullable Object[] slots = new Object[1 + rest.length];
    slots[0] = header;
    System.arraycopy(rest, 0, slots, 1, rest.length);
    return slots;
  }

  private static @Nullable Object[] elements(Shell shell) {
    List<@Nullable Object> elements = new ArrayList<>();
    shell.oneheapIteratePlain().forEachRemaining(elements::add);
    return elements.toArray();
  }

  private static @Nullable Object[] pairs(Shell shell) {
    return pairs(shell, shell.oneheapIteratePlain(), Integer.MAX_VALUE);
  }

  /** Takes up to {@code limit} of a map's or a set's own entries, as keys and values by turns. */
  static @Nullable Object[] pairs(Shell shell, Iterator<?> plain, int limit) {
    List<@Nullable Object> pairs = new ArrayList<>();
    while (plain.hasNext() && pairs.size() / 2 < limit) {
      Object next = plain.next();
      pairs.add(shell instanceof Map ? ((Map.Entry<?, ?>) next).getKey() : next);
      pairs.add(shell instanceof Map ? ((Map.Entry<?, ?>) next).getValue() : true);
    }
    return pairs.toArray();
  }
}
