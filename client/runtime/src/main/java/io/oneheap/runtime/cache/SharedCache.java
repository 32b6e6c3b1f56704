package io.oneheap.runtime.cache;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.stored.CacheState;
import io.oneheap.runtime.stored.Cached;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Shows a cache's entries as a map in which those that have expired are absent. Thread-safe. */
final class SharedCache<K, V> extends AbstractMap<K, V> implements ConcurrentMap<K, V> {
  /** Each write is slowed by this while writers outrun the sweeper. */
  private static final long BRAKE_MILLIS = 100;

  private final Node node = Shared.node();
  private final CacheState<K, V> state;
  private final Handle stateHandle;
  private final ConcurrentMap<K, Cached<V>> entries;
  private final Views<K, V> views;
  private final long lifeNanos;

  SharedCache(CacheState<K, V> state, long lifeNanos) {
    this.state = state;
    this.lifeNanos = lifeNanos;
    stateHandle = requireNonNull(Shared.handleOf(state));
    entries = state.entries();
    views = new Views<>(this, entries);
  }

  static <V> @Nullable V live(@Nullable Cached<V> entry) {
    return entry == null ? null : entry.valueAt(HeapClock.nanos());
  }

  private Cached<V> written(V value) {
    long now = HeapClock.nanos();
    return new Cached<>(requireNonNull(value), now, HeapClock.after(now, lifeNanos));
  }

  private @Nullable Cached<V> writtenUnlessNull(@Nullable V value) {
    return value == null ? null : written(value);
  }

  /** Precedes a write that may add a key. A thread with a shared lock would hold up others. */
  private void brake() {
    Strand strand = node.strand();
    if (strand.holds.count() == 0
        && node.lookUps.isServing(strand, stateHandle)
        && state.isOverfull()) {
      try {
        Thread.sleep(BRAKE_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public @Nullable V get(@Nullable Object key) {
    return live(entries.get(key));
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return get(key) != null;
  }

  @Override
  @SuppressWarnings("ReturnValueIgnored")
  public @Nullable V put(K key, V value) {
    brake();
    // Under an unshared lock, a put is refused if another node has changed the key since this
    // thread
    // read it. A sweep must not count as that, so a key that is absent now is read again.
    if (Places.areNoted() && Places.unnoted(() -> !containsKey(key))) {
      entries.containsKey(key);
    }
    return live(entries.put(key, written(value)));
  }

  @Override
  public void putAll(Map<? extends K, ? extends V> more) {
    brake();
    Map<K, Cached<V>> all = new HashMap<>();
    more.forEach((key, value) -> all.put(key, written(value)));
    entries.putAll(all);
  }

  @Override
  public @Nullable V putIfAbsent(K key, V value) {
    requireNonNull(value);
    while (true) {
      Cached<V> old = entries.get(key);
      V present = live(old);
      if (present != null) {
        return present;
      }
      brake();
      if (old == null
          ? entries.putIfAbsent(key, written(value)) == null
          : entries.replace(key, old, written(value))) {
        return null;
      }
    }
  }

  @Override
  public @Nullable V remove(@Nullable Object key) {
    return live(entries.remove(key));
  }

  @Override
  public boolean remove(@Nullable Object key, @Nullable Object value) {
    while (true) {
      Cached<V> old = entries.get(key);
      if (value == null || !value.equals(live(old))) {
        return false;
      } else if (entries.remove(key, old)) {
        return true;
      }
    }
  }

  @Override
  public @Nullable V replace(K key, V value) {
    return replaceIf(key, null, requireNonNull(value));
  }

  @Override
  public boolean replace(K key, V expected, V value) {
    return replaceIf(key, requireNonNull(expected), requireNonNull(value)) != null;
  }

  /** Returns the value that it has replaced. With none expected, any will do. */
  private @Nullable V replaceIf(K key, @Nullable V expected, V value) {
    while (true) {
      Cached<V> old = entries.get(key);
      V present = live(old);
      if (present == null || (expected != null && !expected.equals(present))) {
        return null;
      } else if (entries.replace(key, old, written(value))) {
        return present;
      }
    }
  }

  @Override
  public @Nullable V computeIfAbsent(K key, Function<? super K, ? extends V> function) {
    requireNonNull(function);
    V present = get(key);
    if (present != null) {
      return present;
    }
    brake();
    return valueOf(
        entries.compute(
            key, (same, old) -> live(old) != null ? old : writtenUnlessNull(function.apply(key))));
  }

  @Override
  public @Nullable V computeIfPresent(
      K key, BiFunction<? super K, ? super V, ? extends V> function) {
    requireNonNull(function);
    return valueOf(
        entries.computeIfPresent(
            key,
            (same, old) -> {
              V present = live(old);
              return present == null ? null : writtenUnlessNull(function.apply(key, present));
            }));
  }

  @Override
  public @Nullable V compute(
      K key, BiFunction<? super K, ? super @Nullable V, ? extends @Nullable V> function) {
    requireNonNull(function);
    brake();
    return valueOf(
        entries.compute(key, (same, old) -> writtenUnlessNull(function.apply(key, live(old)))));
  }

  @Override
  public @Nullable V merge(K key, V value, BiFunction<? super V, ? super V, ? extends V> function) {
    requireNonNull(value);
    requireNonNull(function);
    return compute(key, (same, old) -> old == null ? value : function.apply(old, value));
  }

  /** Returns what a call has just written or found alive, however long the save then took. */
  private @Nullable V valueOf(@Nullable Cached<V> entry) {
    return entry == null ? null : entry.valueAt(Long.MIN_VALUE);
  }

  @Override
  public void clear() {
    entries.clear();
  }

  /** Looks at every entry, since some may have expired. */
  @Override
  public int size() {
    int size = 0;
    for (Cached<V> entry : entries.values()) {
      size += entry.hasExpired(HeapClock.nanos()) ? 0 : 1;
    }
    return size;
  }

  @Override
  public boolean isEmpty() {
    return !keySet().iterator().hasNext();
  }

  @Override
  public Set<K> keySet() {
    return views.keys;
  }

  @Override
  public Collection<V> values() {
    return views.values;
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return views.pairs;
  }
}
