package io.oneheap.runtime.collections.maps;

import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.LateSpliterators;
import io.oneheap.runtime.sharing.Places;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterator;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What all shared maps have in common: views, iterators and entries, built on a cursor. */
public abstract class SharedMap<K extends @Nullable Object, V extends @Nullable Object>
    extends AbstractMap<K, V> implements Backing {
  public final Contents contents;

  public SharedMap(Contents contents) {
    this.contents = contents;
  }

  /** A position among the entries, at first before them all. It decodes only what is asked for. */
  public interface Cursor<K extends @Nullable Object, V extends @Nullable Object> {
    boolean hasNext();

    /** Moves to the next entry, or throws as {@link java.util.Iterator#next} does. */
    void advance();

    K key();

    V value();

    /** Returns the entry as the program gets it. Its {@code setValue} changes {@code written}. */
    default Map.Entry<K, V> entry(SharedMap<K, V> written) {
      return new MapViews.WriteThrough<>(written, key(), value());
    }

    /** Removes the entry that the cursor last moved to; called at most once for each. */
    void remove();
  }

  public abstract Cursor<K, V> cursor();

  /**
   * Removes the entries that are {@code unwanted}, and returns whether there were any.
   *
   * @param byValue whether to spare an entry that another thread has since given a new value
   */
  public boolean removeWhere(Predicate<Cursor<K, V>> unwanted, boolean byValue) {
    boolean changed = false;
    for (Cursor<K, V> cursor = cursor(); cursor.hasNext(); ) {
      cursor.advance();
      if (unwanted.test(cursor)) {
        cursor.remove();
        changed = true;
      }
    }
    return changed;
  }

  /**
   * Puts alternating keys and values, or none if one cannot be shared.
   *
   * @return whether a key was new
   */
  public abstract boolean putPairs(@Nullable Object[] pairs);

  /** Returns a map to read from for one call. If this map has versions, it shows only one. */
  public abstract SharedMap<K, V> oneVersion();

  /** Returns a spliterator over a view of this map, which adds its own characteristics. */
  public <E extends @Nullable Object> Spliterator<E> spliterator(
      Function<SharedMap<K, V>, Collection<E>> view, int characteristics) {
    return LateSpliterators.sized(
        () -> view.apply(oneVersion()), characteristics | characteristics());
  }

  /** Returns the spliterator characteristics that all of this map's views have. */
  int characteristics() {
    return 0;
  }

  @Override
  public final Contents contents() {
    return contents;
  }

  @Override
  public abstract int size();

  @Override
  public abstract @Nullable V getOrDefault(@Nullable Object key, @Nullable V absent);

  @Override
  public final @Nullable V get(@Nullable Object key) {
    return getOrDefault(key, null);
  }

  @Override
  public void putAll(Map<? extends K, ? extends V> source) {
    putPairs(pairs(source));
  }

  public static @Nullable Object[] pairs(Map<?, ?> source) {
    List<@Nullable Object> pairs = new ArrayList<>();
    for (Map.Entry<?, ?> entry : source.entrySet()) {
      pairs.add(entry.getKey());
      pairs.add(entry.getValue());
    }
    return pairs.toArray();
  }

  @Override
  public boolean containsValue(@Nullable Object value) {
    return CallMoments.call(() -> hasValue(value));
  }

  private boolean hasValue(@Nullable Object value) {
    for (Cursor<K, V> cursor = cursor(); cursor.hasNext(); ) {
      cursor.advance();
      if (Objects.equals(value, cursor.value())) {
        return true;
      }
    }
    return false;
  }

  public boolean containsEntry(@Nullable Object key, @Nullable Object value) {
    SharedMap<K, V> version = oneVersion();
    return Objects.equals(value, version.get(key)) && (value != null || version.containsKey(key));
  }

  /**
   * Carries out a set's {@code add}. Programs ignore its result after {@code contains}, so under an
   * unshared lock a map treats it as a {@code put}, which is checked against that read.
   */
  public boolean addKey(K key, V value) {
    return putIfAbsent(key, value) == null;
  }

  /** Carries out a set's {@code addAll}. */
  public boolean addKeys(@Nullable Object[] pairs) {
    return putPairs(pairs);
  }

  /** Returns whether the key was there, even with a null value. */
  public abstract boolean removeKey(@Nullable Object key);

  /** See {@link Contents#removal}. A map that takes its own locks has nothing to note. */
  boolean removal(boolean removed) {
    return removed;
  }

  /** Carries out {@code entrySet().remove}. */
  protected boolean removeEntry(@Nullable Object key, @Nullable Object value) {
    return removal(containsEntry(key, value)) && remove(key, value);
  }

  /** Carries out {@code entrySet().add}, which few maps allow. */
  public boolean addEntry(Map.Entry<K, V> entry) {
    throw new UnsupportedOperationException();
  }

  /** Carries out {@link Map.Entry#setValue}. */
  public void setValue(K key, V value) {
    replace(key, value);
  }

  @Override
  public Set<K> keySet() {
    return new MapViews.Keys<>(this);
  }

  @Override
  public final Collection<V> values() {
    return new MapViews.Values<>(this);
  }

  @Override
  public final Set<Map.Entry<K, V>> entrySet() {
    return new MapViews.Entries<>(this, this);
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return isBackingOf(other) || CallMoments.call(() -> oneVersion().hasEntriesOf(other));
  }

  private boolean hasEntriesOf(@Nullable Object other) {
    return super.equals(other);
  }

  @Override
  public final int hashCode() {
    return CallMoments.call(super::hashCode);
  }

  @Override
  public String toString() {
    return Places.unnoted(() -> CallMoments.call(() -> super.toString()));
  }

  @Override
  public void forEach(BiConsumer<? super K, ? super V> action) {
    CallMoments.run(() -> super.forEach(action));
  }
}
