package io.oneheap.runtime.collections.maps;

import static io.oneheap.runtime.collections.maps.SlotMap.ABSENT;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Contents;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A weakly consistent walk of a {@link LockingSortedMap}. It goes by position through the version
 * that it began with, since a key that it has handed out may change. It leaves out the entries that
 * have gone since, and takes in new ones that lie ahead.
 */
final class SkipListWalk<K, V, T> implements Iterator<T> {
  private final LockingSortedMap<K, V> map;
  private final SortedSlotMap<K, V> range;
  private final Function<Map.Entry<K, V>, T> part;
  private final Slots first;

  /** The new keys that it has met, if a search could lead to them again. */
  private final Set<@Nullable Object> metNew = new HashSet<>();

  /** The first version's next entry. */
  private int ahead;

  private Map.@Nullable Entry<K, V> next;
  private @Nullable K last;

  SkipListWalk(
      LockingSortedMap<K, V> map, SortedSlotMap<K, V> range, Function<Map.Entry<K, V>, T> part) {
    this.map = map;
    this.range = range;
    this.part = part;
    first = map.version();
    ahead = range.first(first);
    next = take(first, ahead);
  }

  @Override
  public boolean hasNext() {
    return next != null;
  }

  @Override
  public T next() {
    Map.Entry<K, V> entry = next;
    if (entry == null) {
      throw new NoSuchElementException();
    }
    last = entry.getKey();
    next = after(entry.getKey());
    return part.apply(entry);
  }

  private Map.@Nullable Entry<K, V> after(K key) {
    Slots latest = map.version();
    int known = ABSENT;
    while (ahead != ABSENT && (known = range.follow(first, ahead, latest)) == ABSENT) {
      ahead = range.after(first, ahead);
    }
    int added = latest == first ? ABSENT : range.nearest(latest, key, true, false);
    if (added != ABSENT
        && added != known
        && range.follow(latest, added, first) == ABSENT
        && (known == ABSENT || isBefore(latest, added, known))
        && (!range.mayHide(latest, added) || metNew.add(latest.get(added)))) {
      return map.given(latest, range.copyOf(latest, added, false));
    }
    return take(latest, known);
  }

  private boolean isBefore(Slots version, int entry, int other) {
    Comparator<K> order =
        Contents.cast(range.comparator() != null ? range.comparator() : Comparator.naturalOrder());
    return order.compare(range.contents.get(version, entry), range.contents.get(version, other))
        < 0;
  }

  private Map.@Nullable Entry<K, V> take(Slots version, int entry) {
    if (ahead != ABSENT) {
      ahead = range.after(first, ahead);
    }
    return map.given(version, range.copyOf(version, entry, false));
  }

  @Override
  public void remove() {
    if (last == null) {
      throw new IllegalStateException();
    }
    map.removeKey(last);
    last = null;
  }
}
