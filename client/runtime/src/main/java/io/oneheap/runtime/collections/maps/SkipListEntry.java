package io.oneheap.runtime.collections.maps;

import io.oneheap.node.object.Slots;
import io.oneheap.node.section.EntryReads;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.sharing.EntryOverwrites;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** One key of a skip list, for the check on an atomic body's overwrites. */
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

  /** Precedes a store, under the list's lock. A plain one ignores the present value. */
  void beforeStore(boolean isPlain) {
    EntryOverwrites.beforeStore(range.contents().handle(), this, isPlain, range.contents().name());
  }

  /** Precedes a removal that does not give the program the value. */
  void beforeDrop() {
    EntryOverwrites.beforeDrop(range.contents().handle(), this);
  }
}
