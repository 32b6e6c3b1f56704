package io.oneheap.runtime.collections.maps;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Slots;
import io.oneheap.node.section.EntryReads;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.Orders;
import io.oneheap.runtime.sharing.EntryOverwrites;
import io.oneheap.runtime.sharing.Immutability;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One key of a skip list, with the rules for a change to it. */
record SkipListEntry(SortedSlotMap<?, ?> range, Object key) implements EntryReads.Entry {
  @Override
  public @Nullable Object in(Slots version) {
    return range.at(version).storedValue(key);
  }

  @Override
  public boolean hasKey(Object other) {
    Comparator<Object> order =
        Contents.cast(range.comparator() != null ? range.comparator() : Comparator.naturalOrder());
    return order.compare(key, other) == 0;
  }

  /** The program's own comparison cannot wait, since the block may change what that reads. */
  static boolean mayWait(SortedSlotMap<?, ?> range, Object key) {
    return key instanceof Comparable
        && Immutability.holdsForAllOf(key)
        && Orders.isFixed(range.comparator(), key);
  }

  static List<Object> keysIn(@Nullable Object[] pairs) {
    return IntStream.range(0, pairs.length / 2)
        .mapToObj(i -> requireNonNull(pairs[2 * i]))
        .toList();
  }

  /** Stores a function's result, under the list's lock, unless the value has changed. */
  static <K, V> boolean swap(
      SortedSlotMap<K, V> range,
      K key,
      @Nullable Object expected,
      @Nullable V next,
      boolean isBlind) {
    if (!Objects.equals(range.storedValue(key), expected)) {
      return false;
    } else if (next != null) {
      new SkipListEntry(range, key).beforeStore(isBlind);
      range.put(key, next);
      return true;
    } else if (isBlind) {
      new SkipListEntry(range, key).beforeDrop();
    }
    range.removeKey(key);
    return true;
  }

  /** Precedes a store, under the list's lock. A plain one ignores the present value. */
  void beforeStore(boolean isPlain) {
    EntryOverwrites.beforeStore(range.contents().handle(), this, isPlain, range.contents().name());
  }

  /** Precedes a removal that does not give the program the value. */
  void beforeDrop() {
    EntryOverwrites.beforeDrop(range.contents().handle(), this);
  }
}
