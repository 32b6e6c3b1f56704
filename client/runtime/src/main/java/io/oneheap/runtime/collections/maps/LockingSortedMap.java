package io.oneheap.runtime.collections.maps;

import static java.util.Objects.requireNonNull;

import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.SharedSpliterator;
import io.oneheap.runtime.collections.maps.KeyRange.Bound;
import io.oneheap.runtime.sharing.BlindFunctions;
import io.oneheap.runtime.sharing.Places;
import java.io.Serializable;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A concurrent sorted map, or a range of one: a {@link SortedSlotMap} under a lock of its own. As
 * in the JDK, the function of {@code compute} or {@code merge} runs with no lock, and may run
 * again.
 */
@SuppressWarnings("serial") // No field is ever written.
public final class LockingSortedMap<K, V> extends AbstractMap<K, V>
    implements ConcurrentNavigableMap<K, V>, Backing, Serializable {
  private final SortedSlotMap<K, V> range;

  public LockingSortedMap(Contents contents) {
    this(new SortedSlotMap<>(contents));
  }

  private LockingSortedMap(SortedSlotMap<K, V> range) {
    this.range = range;
  }

  @Override
  public Contents contents() {
    return range.contents();
  }

  private SortedSlotMap<K, V> now() {
    return range.at(contents().readGuarded());
  }

  private <T extends @Nullable Object> T change(Supplier<T> call) {
    return contents().changeGuarded(call);
  }

  @Override
  public int size() {
    return now().size();
  }

  @Override
  public @Nullable V get(Object key) {
    return now().get(requireNonNull(key));
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public boolean containsValue(Object value) {
    return now().containsValue(requireNonNull(value));
  }

  @Override
  public @Nullable V put(K key, V value) {
    return this.<@Nullable V>change(() -> range.put(requireNonNull(key), requireNonNull(value)));
  }

  @Override
  public void putAll(Map<? extends K, ? extends V> added) {
    @Nullable Object[] pairs = SharedMap.pairs(added);
    for (Object each : pairs) {
      requireNonNull(each);
    }
    change(() -> range.putPairs(pairs));
  }

  @Override
  public @Nullable V putIfAbsent(K key, V value) {
    requireNonNull(value);
    V present = get(key);
    return present != null
        ? present
        : this.<@Nullable V>change(() -> range.putIfAbsent(key, value));
  }

  @Override
  public @Nullable V remove(Object key) {
    return containsKey(key) ? this.<@Nullable V>change(() -> range.remove(key)) : null;
  }

  @Override
  public boolean remove(Object key, @Nullable Object value) {
    return containsKey(key) && value != null && change(() -> range.remove(key, value));
  }

  @Override
  public @Nullable V replace(K key, V value) {
    requireNonNull(value);
    range.requireInRange(requireNonNull(key));
    return Places.<@Nullable V>ignoringOld(
        contents().handle().id(),
        key,
        () -> containsKey(key) ? this.<@Nullable V>change(() -> range.replace(key, value)) : null);
  }

  @Override
  public @Nullable V compute(K key, BiFunction<? super K, ? super V, ? extends V> function) {
    return BlindFunctions.<@Nullable V>call(
        contents().handle(),
        key,
        function,
        BlindFunctions.SECOND,
        () -> ConcurrentNavigableMap.super.compute(key, function));
  }

  @Override
  public @Nullable V computeIfPresent(
      K key, BiFunction<? super K, ? super V, ? extends V> function) {
    return BlindFunctions.<@Nullable V>call(
        contents().handle(),
        key,
        function,
        BlindFunctions.SECOND,
        () -> ConcurrentNavigableMap.super.computeIfPresent(key, function));
  }

  @Override
  public @Nullable V merge(K key, V value, BiFunction<? super V, ? super V, ? extends V> function) {
    return BlindFunctions.<@Nullable V>call(
        contents().handle(),
        key,
        function,
        BlindFunctions.FIRST,
        () -> ConcurrentNavigableMap.super.merge(key, value, function));
  }

  @Override
  public boolean replace(K key, V expected, V value) {
    requireNonNull(expected);
    requireNonNull(value);
    range.requireInRange(requireNonNull(key));
    return containsKey(key) && change(() -> range.replace(key, expected, value));
  }

  @Override
  public void clear() {
    change(
        () -> {
          range.clear();
          return true;
        });
  }

  @Override
  public @Nullable Entry<K, V> pollFirstEntry() {
    return isEmpty() ? null : this.<@Nullable Entry<K, V>>change(range::pollFirstEntry);
  }

  @Override
  public @Nullable Entry<K, V> pollLastEntry() {
    return descendingMap().pollFirstEntry();
  }

  @Override
  public @Nullable Comparator<? super K> comparator() {
    return range.comparator();
  }

  @Override
  public @Nullable Entry<K, V> firstEntry() {
    return now().firstEntry();
  }

  @Override
  public K firstKey() {
    return now().firstKey();
  }

  @Override
  public @Nullable Entry<K, V> lastEntry() {
    return now().lastEntry();
  }

  @Override
  public K lastKey() {
    return now().lastKey();
  }

  @Override
  public @Nullable Entry<K, V> lowerEntry(K key) {
    return now().lowerEntry(requireNonNull(key));
  }

  @Override
  public @Nullable K lowerKey(K key) {
    return SlotMap.keyOrNull(lowerEntry(key));
  }

  @Override
  public @Nullable Entry<K, V> floorEntry(K key) {
    return now().floorEntry(requireNonNull(key));
  }

  @Override
  public @Nullable K floorKey(K key) {
    return SlotMap.keyOrNull(floorEntry(key));
  }

  @Override
  public @Nullable Entry<K, V> ceilingEntry(K key) {
    return now().ceilingEntry(requireNonNull(key));
  }

  @Override
  public @Nullable K ceilingKey(K key) {
    return SlotMap.keyOrNull(ceilingEntry(key));
  }

  @Override
  public @Nullable Entry<K, V> higherEntry(K key) {
    return now().higherEntry(requireNonNull(key));
  }

  @Override
  public @Nullable K higherKey(K key) {
    return SlotMap.keyOrNull(higherEntry(key));
  }

  @Override
  public LockingSortedMap<K, V> descendingMap() {
    return new LockingSortedMap<>(range.descendingMap());
  }

  @Override
  public LockingSortedMap<K, V> subMap(K from, boolean fromInclusive, K to, boolean toInclusive) {
    return new LockingSortedMap<>(
        range.withinOrEmpty(bound(from, fromInclusive), bound(to, toInclusive)));
  }

  private static Bound bound(Object key, boolean inclusive) {
    return new Bound(requireNonNull(key), inclusive);
  }

  @Override
  public LockingSortedMap<K, V> subMap(K from, K to) {
    return subMap(from, true, to, false);
  }

  @Override
  public LockingSortedMap<K, V> headMap(K to, boolean inclusive) {
    return new LockingSortedMap<>(range.withinOrEmpty(null, bound(to, inclusive)));
  }

  @Override
  public LockingSortedMap<K, V> headMap(K to) {
    return headMap(to, false);
  }

  @Override
  public LockingSortedMap<K, V> tailMap(K from, boolean inclusive) {
    return new LockingSortedMap<>(range.withinOrEmpty(bound(from, inclusive), null));
  }

  @Override
  public LockingSortedMap<K, V> tailMap(K from) {
    return tailMap(from, true);
  }

  @Override
  public NavigableSet<K> keySet() {
    return new LockingSortedKeys<>(Contents.cast(this), false);
  }

  @Override
  public NavigableSet<K> navigableKeySet() {
    return keySet();
  }

  @Override
  public NavigableSet<K> descendingKeySet() {
    return descendingMap().keySet();
  }

  @Override
  public Collection<V> values() {
    return new AbstractCollection<>() {
      @Override
      public int size() {
        return LockingSortedMap.this.size();
      }

      @Override
      public Iterator<V> iterator() {
        return walk(Entry::getValue);
      }

      @Override
      public Spliterator<V> spliterator() {
        return split(iterator(), 0);
      }

      @Override
      public boolean removeIf(Predicate<? super V> filter) {
        requireNonNull(filter);
        return entrySet().removeIf(entry -> filter.test(entry.getValue()));
      }
    };
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return LockingSortedMap.this.size();
      }

      @Override
      public Iterator<Entry<K, V>> iterator() {
        return walk(entry -> entry);
      }

      @Override
      public Spliterator<Entry<K, V>> spliterator() {
        return split(iterator(), Spliterator.DISTINCT);
      }

      @Override
      public boolean contains(@Nullable Object other) {
        return other instanceof Entry<?, ?> entry
            && entry.getValue() != null
            && entry.getValue().equals(get(entry.getKey()));
      }

      @Override
      public boolean remove(@Nullable Object other) {
        return other instanceof Entry<?, ?> entry
            && LockingSortedMap.this.remove(entry.getKey(), entry.getValue());
      }

      /** An entry that has changed since it was tested stays. */
      @Override
      public boolean removeIf(Predicate<? super Entry<K, V>> filter) {
        requireNonNull(filter);
        boolean removed = false;
        for (Entry<K, V> entry : this) {
          removed |= filter.test(entry) && remove(entry);
        }
        return removed;
      }
    };
  }

  static <T> Spliterator<T> split(Iterator<T> walk, int more) {
    int always = Spliterator.ORDERED | Spliterator.NONNULL | Spliterator.CONCURRENT;
    return new SharedSpliterator<>(Spliterators.spliteratorUnknownSize(walk, always | more));
  }

  <T> Iterator<T> walk(Function<Entry<K, V>, T> part) {
    return new SkipListWalk<>(this, range, part);
  }

  /** A range serializes as a copy in the JDK's class. */
  private Object writeReplace() {
    return new ConcurrentSkipListMap<>(this);
  }
}
