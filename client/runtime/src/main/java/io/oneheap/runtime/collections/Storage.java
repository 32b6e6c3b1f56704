package io.oneheap.runtime.collections;

import static io.oneheap.runtime.collections.contents.Contents.cast;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.collections.buckets.BucketMap;
import io.oneheap.runtime.collections.buckets.BucketTable;
import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.PlainContents;
import io.oneheap.runtime.collections.contents.Shell;
import io.oneheap.runtime.collections.lists.LockingList;
import io.oneheap.runtime.collections.lists.LockingSet;
import io.oneheap.runtime.collections.lists.SlotDeque;
import io.oneheap.runtime.collections.lists.SlotHeap;
import io.oneheap.runtime.collections.lists.SlotList;
import io.oneheap.runtime.collections.maps.AccessedMap;
import io.oneheap.runtime.collections.maps.EnumSlotMap;
import io.oneheap.runtime.collections.maps.HashedMap;
import io.oneheap.runtime.collections.maps.LinkedSet;
import io.oneheap.runtime.collections.maps.LockingSortedKeys;
import io.oneheap.runtime.collections.maps.LockingSortedMap;
import io.oneheap.runtime.collections.maps.SharedSet;
import io.oneheap.runtime.collections.maps.SortedKeys;
import io.oneheap.runtime.collections.maps.SortedSlotMap;
import java.util.Comparator;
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

  static final Storage LOCKING_SET = sequence(LockingSet.class, LockingSet::new);

  static final Storage HASHED =
      new Storage(
          HashedMap.class,
          HashedMap::new,
          PlainContents::pairs,
          (shell, pairs) -> HashedMap.image(pairs));

  static final Storage LINKED =
      new Storage(
          AccessedMap.class,
          AccessedMap::new,
          PlainContents::pairs,
          (map, pairs) -> AccessedMap.image(pairs, Blanks.keepsAccessOrder(map)));

  static final Storage SORTED =
      new Storage(
          SortedSlotMap.class,
          SortedSlotMap::new,
          sorted -> PlainContents.headed(comparator(sorted), PlainContents.pairs(sorted)));

  static final Storage LOCKING_SORTED =
      new Storage(LockingSortedMap.class, LockingSortedMap::new, SORTED.values);

  static final Storage BY_CONSTANT =
      new Storage(
          EnumSlotMap.class,
          EnumSlotMap::new,
          map -> EnumSlotMap.values(Blanks.keyTypeOf(map), PlainContents.pairs(map)));

  static final Storage HEAP =
      new Storage(
          SlotHeap.class,
          SlotHeap::new,
          queue -> PlainContents.headed(comparator(queue), PlainContents.elements(queue)));

  static final Storage BUCKETS =
      new Storage(
          BucketMap.class,
          contents -> new BucketMap<>(contents, Substitute.HASH_MAP::create),
          collection -> BucketTable.requireKeys(PlainContents.pairs(collection)),
          (map, pairs) -> BucketMap.image());

  static final Storage HASHED_SET = HASHED.keys(SharedSet.class, map -> new SharedSet<>(cast(map)));
  static final Storage LINKED_SET = LINKED.keys(LinkedSet.class, map -> new LinkedSet<>(cast(map)));
  static final Storage BUCKET_SET =
      BUCKETS.keys(SharedSet.class, map -> new SharedSet<>(cast(map)));
  static final Storage SORTED_SET =
      SORTED.keys(SortedKeys.class, map -> new SortedKeys<>(cast(map), true));
  static final Storage LOCKING_SORTED_SET =
      LOCKING_SORTED.keys(LockingSortedKeys.class, map -> new LockingSortedKeys<>(cast(map), true));

  private static Storage sequence(Class<? extends Backing> type, Function<Contents, Backing> back) {
    return new Storage(type, back, PlainContents::elements);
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
}
