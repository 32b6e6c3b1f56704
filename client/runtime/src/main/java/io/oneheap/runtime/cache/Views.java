package io.oneheap.runtime.cache;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.collections.contents.LateSpliterators;
import io.oneheap.runtime.collections.contents.ManySaves;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.sharing.BodyOverwrites;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.stored.Cached;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A cache's keys, values and entries. */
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
    private final long startNanos = HeapClock.nanos();
    private final Iterator<Map.Entry<K, Cached<V>>> all = entries.entrySet().iterator();
    private final BiFunction<K, V, E> element;
    private Map.@Nullable Entry<K, V> next;
    private @Nullable K last;

    /** One call shows the cache as of its start. A program's iterator shows nothing expired. */
    private final boolean isOneCall;

    /** Set if an atomic body walks only the keys. It has then read no value. */
    private final boolean hidesValues;

    Walk(View<E> view, boolean isOneCall) {
      this.isOneCall = isOneCall;
      element = view.element;
      hidesValues = view instanceof Views<?, ?>.Keys && BodyOverwrites.isInBody();
    }

    @Override
    public boolean hasNext() {
      while (next == null && all.hasNext()) {
        Map.Entry<K, Cached<V>> entry =
            hidesValues ? BodyOverwrites.unnoted(all::next) : all.next();
        V value = entry.getValue().valueAt(startNanos);
        if (value != null && !isOneCall && entry.getValue().hasExpired(HeapClock.nanos())) {
          value = cache.get(entry.getKey()); // It may have been renewed since its page was read.
        } else if (value == null && hidesValues) {
          value = cache.get(entry.getKey()); // Notes that the body finds this key absent.
        }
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

  /** Each call that walks it reads one moment, at one time. */
  private abstract class View<E> extends AbstractCollection<E> {
    final BiFunction<K, V, E> element;

    /** The same elements, for the walk of a single call. */
    private final Collection<E> once =
        new AbstractCollection<>() {
          @Override
          public Iterator<E> iterator() {
            return new Walk<>(View.this, true);
          }

          /** Only a hint for {@code toArray}, which would otherwise walk twice. */
          @Override
          public int size() {
            return 0;
          }
        };

    View(BiFunction<K, V, E> element) {
      this.element = element;
    }

    @Override
    public Iterator<E> iterator() {
      return new Walk<>(this, false);
    }

    @Override
    public void forEach(Consumer<? super E> action) {
      CallMoments.run(() -> once.forEach(action));
    }

    @Override
    public boolean contains(@Nullable Object sought) {
      return CallMoments.call(() -> once.contains(sought));
    }

    @Override
    public boolean containsAll(Collection<?> sought) {
      return CallMoments.call(() -> super.containsAll(sought));
    }

    @Override
    public Object[] toArray() {
      return CallMoments.call(once::toArray);
    }

    @Override
    public <T extends @Nullable Object> T[] toArray(T[] target) {
      return CallMoments.call(() -> once.toArray(target));
    }

    @Override
    public String toString() {
      return Places.unnoted(() -> CallMoments.call(once::toString));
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
    public boolean removeIf(Predicate<? super E> filter) {
      return ManySaves.call(() -> super.removeIf(filter));
    }

    @Override
    public boolean removeAll(Collection<?> unwanted) {
      return ManySaves.call(() -> super.removeAll(unwanted));
    }

    @Override
    public boolean retainAll(Collection<?> wanted) {
      return ManySaves.call(() -> super.retainAll(wanted));
    }

    @Override
    public Spliterator<E> spliterator() {
      int traits = this instanceof Set ? TRAITS | Spliterator.DISTINCT : TRAITS;
      return LateSpliterators.of(
          () -> Spliterators.spliteratorUnknownSize(once.iterator(), traits), traits);
    }
  }

  private abstract class Distinct<E> extends View<E> implements Set<E> {
    Distinct(BiFunction<K, V, E> element) {
      super(element);
    }

    @Override
    public boolean removeAll(Collection<?> unwanted) {
      return unwanted.size() >= size()
          ? super.removeAll(unwanted)
          : ManySaves.removeEach(this, unwanted);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other == this
          || (other instanceof Set
              && CallMoments.call(() -> stream().collect(toSet()).equals(other)));
    }

    @Override
    public int hashCode() {
      return CallMoments.call(() -> stream().mapToInt(Object::hashCode).sum());
    }
  }

  private final class Keys extends Distinct<K> {
    Keys() {
      super((key, value) -> key);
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
    Pairs() {
      super((key, value) -> new Pair(key, value));
    }

    @Override
    public boolean removeIf(Predicate<? super Map.Entry<K, V>> filter) {
      return removeWhere(element, filter);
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

  private final class Values extends View<V> {
    Values() {
      super((key, value) -> value);
    }

    @Override
    public boolean removeIf(Predicate<? super V> filter) {
      return removeWhere(element, filter);
    }
  }
}
