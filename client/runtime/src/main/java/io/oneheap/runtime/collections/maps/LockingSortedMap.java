package io.oneheap.runtime.collections.maps;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Slots;
import io.oneheap.node.section.EntryReads.Many;
import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.DeferredChanges;
import io.oneheap.runtime.collections.contents.ManySaves;
import io.oneheap.runtime.collections.maps.KeyRange.Bound;
import io.oneheap.runtime.sharing.Additions;
import io.oneheap.runtime.sharing.BlindFunctions;
import io.oneheap.runtime.sharing.BodyOverwrites;
import io.oneheap.runtime.sharing.EntryOverwrites;
import io.oneheap.runtime.sharing.Immutability;
import io.oneheap.runtime.sharing.Places;
import java.io.Serializable;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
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

  private final Supplier<Slots> versions;

  public LockingSortedMap(Contents contents) {
    this(new SortedSlotMap<>(contents));
  }

  private LockingSortedMap(SortedSlotMap<K, V> range) {
    this(range, range.contents()::readGuarded);
  }

  private LockingSortedMap(SortedSlotMap<K, V> range, Supplier<Slots> versions) {
    this.range = range;
    this.versions = versions;
  }

  /** Returns this map for a call that reads it many times. See {@link CallVersion}. */
  LockingSortedMap<K, V> forOneCall() {
    return versions instanceof CallVersion
        ? this
        : new LockingSortedMap<>(range, new CallVersion(contents()));
  }

  Slots version() {
    return versions.get();
  }

  @Override
  public Contents contents() {
    return range.contents();
  }

  /** Returns the entries, for a read of one key or of {@link Many}. */
  private SortedSlotMap<K, V> now(Object key, boolean givesValue) {
    return range.at(EntryOverwrites.saw(contents().handle(), version(), key, givesValue));
  }

  /** Returns an entry that is found by its place among the keys. */
  private @Nullable Entry<K, V> found(Function<SortedSlotMap<K, V>, @Nullable Entry<K, V>> search) {
    Slots version = version();
    return given(version, search.apply(range.at(version)));
  }

  /** Notes that the program is given such an entry, or learns that there is none. */
  @Nullable Entry<K, V> given(Slots version, @Nullable Entry<K, V> entry) {
    EntryOverwrites.saw(contents().handle(), version, Many.KEYS, false);
    if (entry != null) {
      EntryOverwrites.saw(contents().handle(), version, requireNonNull(entry.getKey()), false);
    }
    return entry;
  }

  private <T extends @Nullable Object> T change(Supplier<T> call) {
    noteOwnWrite();
    return contents().changeGuarded(call);
  }

  private void noteOwnWrite() {
    contents().node().strand().work().ownWrites().add(contents().handle().id());
  }

  @Override
  public int size() {
    return now(Many.KEYS, false).size();
  }

  @Override
  public @Nullable V get(Object key) {
    return now(requireNonNull(key), true).get(key);
  }

  /** A {@link #get} whose value the program may not be given. */
  private @Nullable V look(Object key) {
    return now(requireNonNull(key), false).get(key);
  }

  @Override
  public boolean containsKey(Object key) {
    return look(key) != null;
  }

  @Override
  public boolean containsValue(Object value) {
    return now(Many.ALL, false).containsValue(requireNonNull(value));
  }

  private boolean isResultUnused() {
    return Additions.isResultUnused(contents().handle());
  }

  /** Returns false if the caller must make the change now. */
  private boolean defers(Object key, Supplier<@Nullable V> change, Object... stored) {
    return DeferredChanges.mayWait() && SkipListEntry.mayWait(range, key) && defer(change, stored);
  }

  private <T extends @Nullable Object> boolean defer(
      Supplier<T> change, @Nullable Object... stored) {
    Arrays.stream(stored).forEach(Objects::requireNonNull);
    noteOwnWrite(); // A call that is walking the map then reads it again, which saves this.
    DeferredChanges.defer(contents(), () -> this.<T>change(change), stored);
    return true;
  }

  @Override
  public @Nullable V put(K key, V value) {
    Supplier<@Nullable V> put = () -> range.put(stored(key, true), requireNonNull(value));
    boolean waits = isResultUnused() && defers(key, put, key, value);
    return waits ? null : this.<@Nullable V>change(put);
  }

  @Override
  public void putAll(Map<? extends K, ? extends V> added) {
    putPairs(SharedMap.pairs(added), true);
  }

  /** A set's additions are not {@code plain} writes, since they replace no value. */
  boolean putPairs(@Nullable Object[] pairs, boolean plain) {
    boolean waits = DeferredChanges.areAllowedInBulk(contents());
    Arrays.stream(pairs).forEach(Objects::requireNonNull);
    List<Object> keys = SkipListEntry.keysIn(pairs);
    Supplier<Boolean> put =
        () -> {
          keys.forEach(key -> stored(key, plain));
          return range.putPairs(pairs);
        };
    boolean areFixed = waits && keys.stream().allMatch(key -> SkipListEntry.mayWait(range, key));
    return areFixed ? defer(put, pairs) : change(put);
  }

  /** Precedes a store, under the lock. A plain one ignores the key's value. Returns the key. */
  private <T> T stored(T key, boolean isPlain) {
    new SkipListEntry(range, requireNonNull(key)).beforeStore(isPlain);
    return key;
  }

  /** Removes elements of one of this map's views, in one batch. */
  boolean removeEach(Set<?> view, Collection<?> unwanted) {
    List<?> all = new ArrayList<>(unwanted);
    return all.stream().anyMatch(view::contains) && change(() -> ManySaves.removeEach(view, all));
  }

  @Override
  public @Nullable V putIfAbsent(K key, V value) {
    boolean isUnused = isResultUnused();
    requireNonNull(value);
    if (isUnused
        && (Additions.areWaiting() || !containsKey(key))
        && defers(key, () -> range.putIfAbsent(key, value), key, value)) {
      return null;
    }
    V present = look(key);
    return present != null
        ? present
        : this.<@Nullable V>change(() -> range.putIfAbsent(stored(key, false), value));
  }

  @Override
  public @Nullable V remove(Object key) {
    return take(key, false);
  }

  /** Does {@link #remove} for a caller that only asks whether the key was there. */
  boolean removeKey(Object key) {
    return take(key, true) != null;
  }

  private @Nullable V take(Object key, boolean dropsValue) {
    boolean isUnused = isResultUnused();
    Supplier<@Nullable V> remove =
        () -> {
          if (isUnused || dropsValue) {
            new SkipListEntry(range, key).beforeDrop();
          }
          return range.remove(key);
        };
    BooleanSupplier isThere =
        () -> isUnused ? BodyOverwrites.unnoted(() -> containsKey(key)) : containsKey(key);
    boolean waits =
        isUnused && (Additions.areWaiting() || isThere.getAsBoolean()) && defers(key, remove);
    return !waits && isThere.getAsBoolean() ? this.<@Nullable V>change(remove) : null;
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
        () ->
            BodyOverwrites.unnoted(() -> containsKey(key))
                ? this.<@Nullable V>change(() -> range.replace(stored(key, true), value))
                : null);
  }

  @Override
  public @Nullable V compute(K key, BiFunction<? super K, ? super V, ? extends V> function) {
    requireNonNull(function);
    return update(key, function, BlindFunctions.SECOND, old -> function.apply(key, old));
  }

  @Override
  public @Nullable V computeIfPresent(
      K key, BiFunction<? super K, ? super V, ? extends V> function) {
    requireNonNull(function);
    return update(
        key, function, BlindFunctions.SECOND, old -> old == null ? null : function.apply(key, old));
  }

  @Override
  public @Nullable V merge(K key, V value, BiFunction<? super V, ? super V, ? extends V> function) {
    boolean waits = isResultUnused() && Immutability.holdsForAllOf(requireNonNull(value));
    requireNonNull(value);
    requireNonNull(function);
    if (waits && defers(key, () -> range.merge(key, value, function), key, value)) {
      return null;
    }
    return update(
        key,
        function,
        BlindFunctions.FIRST,
        old -> old == null ? value : function.apply(old, value));
  }

  @Override
  public void replaceAll(BiFunction<? super K, ? super V, ? extends V> function) {
    requireNonNull(function);
    ManySaves.run(
        () -> {
          for (K key : BlindFunctions.keysFor(function, keySet())) {
            update(
                key,
                function,
                BlindFunctions.SECOND,
                old -> old == null ? null : requireNonNull(function.apply(key, old)));
          }
        });
  }

  /** The program's function gets the old value as this parameter. */
  private @Nullable V update(
      K key, Object function, int parameter, UnaryOperator<@Nullable V> change) {
    requireNonNull(key);
    return BlindFunctions.ignores(function, parameter)
        ? Places.<@Nullable V>ignoringOld(
            contents().handle().id(), key, () -> update(key, change, true))
        : update(key, change, false);
  }

  /** Repeats until the very value that the function was given is still there, not an equal one. */
  private @Nullable V update(K key, UnaryOperator<@Nullable V> function, boolean isBlind) {
    while (true) {
      SortedSlotMap<K, V> seen = isBlind ? range.at(version()) : now(key, false);
      V old = seen.get(key);
      Object stored = seen.storedValue(key);
      V next = function.apply(old);
      if ((old == null && next == null)
          || change(() -> SkipListEntry.swap(range, key, stored, next, isBlind))) {
        return next;
      }
    }
  }

  @Override
  public void forEach(BiConsumer<? super K, ? super V> action) {
    requireNonNull(action);
    entrySet().forEach(entry -> action.accept(entry.getKey(), entry.getValue()));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other == this
        || isBackingOf(other)
        || CallMoments.call(() -> forOneCall().hasEntriesOf(other));
  }

  private boolean hasEntriesOf(@Nullable Object other) {
    return super.equals(other);
  }

  @Override
  public int hashCode() {
    return entrySet().hashCode();
  }

  @Override
  public String toString() {
    return CallMoments.call(() -> forOneCall().text());
  }

  private String text() {
    return super.toString();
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
          EntryOverwrites.beforeClear(contents().handle());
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
    return found(SortedSlotMap::firstEntry);
  }

  @Override
  public K firstKey() {
    return now(Many.KEYS, false).firstKey();
  }

  @Override
  public @Nullable Entry<K, V> lastEntry() {
    return found(SortedSlotMap::lastEntry);
  }

  @Override
  public K lastKey() {
    return now(Many.KEYS, false).lastKey();
  }

  @Override
  public @Nullable Entry<K, V> lowerEntry(K key) {
    return found(now -> now.lowerEntry(requireNonNull(key)));
  }

  @Override
  public @Nullable K lowerKey(K key) {
    return SlotMap.keyOrNull(lowerEntry(key));
  }

  @Override
  public @Nullable Entry<K, V> floorEntry(K key) {
    return found(now -> now.floorEntry(requireNonNull(key)));
  }

  @Override
  public @Nullable K floorKey(K key) {
    return SlotMap.keyOrNull(floorEntry(key));
  }

  @Override
  public @Nullable Entry<K, V> ceilingEntry(K key) {
    return found(now -> now.ceilingEntry(requireNonNull(key)));
  }

  @Override
  public @Nullable K ceilingKey(K key) {
    return SlotMap.keyOrNull(ceilingEntry(key));
  }

  @Override
  public @Nullable Entry<K, V> higherEntry(K key) {
    return found(now -> now.higherEntry(requireNonNull(key)));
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
  public SkipListView<V> values() {
    return new SkipListView<>() {
      @Override
      public int size() {
        return LockingSortedMap.this.size();
      }

      @Override
      public Iterator<V> iterator() {
        return walk(Entry::getValue);
      }

      @Override
      SkipListView<V> forOneCall() {
        return LockingSortedMap.this.forOneCall().values();
      }

      @Override
      public boolean removeIf(Predicate<? super V> filter) {
        requireNonNull(filter);
        return entrySet().removeIf(entry -> filter.test(entry.getValue()));
      }
    };
  }

  @Override
  public SkipListView.Distinct<Entry<K, V>> entrySet() {
    return new SkipListView.Distinct<>() {
      @Override
      public int size() {
        return LockingSortedMap.this.size();
      }

      @Override
      public Iterator<Entry<K, V>> iterator() {
        return walk(entry -> entry);
      }

      @Override
      SkipListView<Entry<K, V>> forOneCall() {
        return LockingSortedMap.this.forOneCall().entrySet();
      }

      @Override
      boolean removeEach(Collection<?> unwanted) {
        return LockingSortedMap.this.removeEach(this, unwanted);
      }

      @Override
      public boolean contains(@Nullable Object other) {
        return other instanceof Entry<?, ?> entry
            && entry.getValue() != null
            && entry.getValue().equals(look(entry.getKey()));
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
        return ManySaves.call(
            () -> {
              boolean removed = false;
              for (Entry<K, V> entry : this) {
                removed |= filter.test(entry) && remove(entry);
              }
              return removed;
            });
      }
    };
  }

  <T> Iterator<T> walk(Function<Entry<K, V>, T> part) {
    return new SkipListWalk<>(this, range, part);
  }

  /** A range serializes as a copy in the JDK's class. */
  private Object writeReplace() {
    return new ConcurrentSkipListMap<>(this);
  }
}
