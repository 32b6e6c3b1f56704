package io.oneheap.runtime.cache;

import static java.util.Objects.requireNonNull;

import io.oneheap.runtime.stored.Cached;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A cache's keys, values and entries. They are weakly consistent, so a stream knows no size. */
final class Views<K, V> {
  private static final int TRAITS = Spliterator.CONCURRENT | Spliterator.NONNULL;

  final Set<K> keys = new Keys();
  final Collection<V> values = new Values();
  final Set<Map.Entry<K, V>> pairs = new Pairs();

  private final ConcurrentMap<K, V> cache;
  private final ConcurrentMap<K, Cached<V>> entries;

  Views(ConcurrentMap<K, V> cache, ConcurrentMap<K, Cached<V>> entries) {
    this.cache = cache;
    this.entries = entries;
  }

  /** Removes only the write that the filter saw, where an iterator would remove any later one. */
  private <E> boolean removeWhere(BiFunction<K, V, E> element, Predicate<? super E> filter) {
    requireNonNull(filter);
    return entries
        .entrySet()
        .removeIf(
            entry -> {
              V value = SharedCache.live(entry.getValue());
              return value != null && filter.test(element.apply(entry.getKey(), value));
            });
  }

  /** An entry that {@code hasNext} has found alive is the next, however late that is asked for. */
  private final class Walk<E> implements Iterator<E> {
    private final Iterator<Map.Entry<K, Cached<V>>> all = entries.entrySet().iterator();
    private final BiFunction<K, V, E> element;
    private Map.@Nullable Entry<K, V> next;
    private @Nullable K last;

    Walk(BiFunction<K, V, E> element) {
      this.element = element;
    }

    @Override
    public boolean hasNext() {
      while (next == null && all.hasNext()) {
        Map.Entry<K, Cached<V>> entry = all.next();
        V value = SharedCache.live(entry.getValue());
        next = value == null ? null : Map.entry(entry.getKey(), value);
      }
      return next != null;
    }

    @Override
    public E next() {
      Map.Entry<K, V> found = hasNext() ? next : null;
      if (found == null) {
        throw new NoSuchElementException();
      }
      next = null;
      last = found.getKey();
      return element.apply(found.getKey(), found.getValue());
    }

    @Override
    public void remove() {
      if (last == null) {
        throw new IllegalStateException();
      }
      entries.remove(last);
      last = null;
    }
  }

  private abstract class Distinct<E> extends AbstractSet<E> {
    @Override
    public int size() {
      return cache.size();
    }

    @Override
    public boolean isEmpty() {
      return cache.isEmpty();
    }

    @Override
    public void clear() {
      cache.clear();
    }

    @Override
    public Spliterator<E> spliterator() {
      return Spliterators.spliteratorUnknownSize(iterator(), TRAITS | Spliterator.DISTINCT);
    }
  }

  private final class Keys extends Distinct<K> {
    @Override
    public Iterator<K> iterator() {
      return new Walk<>((key, value) -> key);
    }

    @Override
    public boolean contains(@Nullable Object key) {
      return cache.containsKey(key);
    }

    @Override
    public boolean remove(@Nullable Object key) {
      return cache.remove(key) != null;
    }
  }

  private final class Pairs extends Distinct<Map.Entry<K, V>> {
    @Override
    public Iterator<Map.Entry<K, V>> iterator() {
      return new Walk<>(Pair::new);
    }

    @Override
    public boolean removeIf(Predicate<? super Map.Entry<K, V>> filter) {
      return removeWhere(Pair::new, filter);
    }

    @Override
    public boolean contains(@Nullable Object pair) {
      return pair instanceof Map.Entry<?, ?> entry
          && entry.getKey() != null
          && entry.getValue() != null
          && entry.getValue().equals(cache.get(entry.getKey()));
    }

    @Override
    public boolean remove(@Nullable Object pair) {
      return pair instanceof Map.Entry<?, ?> entry
          && entry.getKey() != null
          && cache.remove(entry.getKey(), entry.getValue());
    }
  }

  @SuppressWarnings("serial")
  private final class Pair extends AbstractMap.SimpleEntry<K, V> {
    Pair(K key, V value) {
      super(key, value);
    }

    @Override
    public V setValue(V value) {
      cache.put(getKey(), value);
      return super.setValue(value);
    }
  }

  private final class Values extends AbstractCollection<V> {
    @Override
    public Iterator<V> iterator() {
      return new Walk<>((key, value) -> value);
    }

    @Override
    public boolean removeIf(Predicate<? super V> filter) {
      return removeWhere((key, value) -> value, filter);
    }

    @Override
    public int size() {
      return cache.size();
    }

    @Override
    public boolean isEmpty() {
      return cache.isEmpty();
    }

    @Override
    public void clear() {
      cache.clear();
    }

    @Override
    public Spliterator<V> spliterator() {
      return Spliterators.spliteratorUnknownSize(iterator(), TRAITS);
    }
  }
}
