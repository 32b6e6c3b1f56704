package io.oneheap.runtime.collections.maps;

import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.collections.contents.ManySaves;
import io.oneheap.runtime.collections.maps.SharedMap.Cursor;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.Undoing;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The keys, values and entries of any {@link SharedMap}. */
public final class MapViews {
  private MapViews() {}

  /** Returns what one of these views shows of the entry at a cursor. */
  @SuppressWarnings("unchecked")
  public static <K extends @Nullable Object, V extends @Nullable Object, E extends @Nullable Object>
      Function<Cursor<K, V>, E> elementOf(Collection<E> view) {
    return ((View<K, V, E>) view)::element;
  }

  /** One part of each entry. */
  private abstract static class View<
          K extends @Nullable Object, V extends @Nullable Object, E extends @Nullable Object>
      extends AbstractCollection<E> {
    final SharedMap<K, V> map;

    View(SharedMap<K, V> map) {
      this.map = map;
    }

    abstract E element(Cursor<K, V> cursor);

    /** Returns this view of another version of the map. */
    abstract Collection<E> of(SharedMap<K, V> version);

    @Override
    public int size() {
      return map.size();
    }

    @Override
    public boolean isEmpty() {
      return map.isEmpty();
    }

    @Override
    public void clear() {
      map.clear();
    }

    @Override
    public boolean removeIf(Predicate<? super E> filter) {
      Objects.requireNonNull(filter);
      return map.removal(map.removeWhere(cursor -> filter.test(element(cursor)), showsValues()));
    }

    @Override
    public boolean remove(@Nullable Object element) {
      return map.removal(super.remove(element));
    }

    @Override
    public boolean removeAll(Collection<?> unwanted) {
      Objects.requireNonNull(unwanted);
      return map.removal(map.removeWhere(cursor -> unwanted.contains(element(cursor)), false));
    }

    @Override
    public boolean retainAll(Collection<?> wanted) {
      Objects.requireNonNull(wanted);
      return map.removal(map.removeWhere(cursor -> !wanted.contains(element(cursor)), false));
    }

    /** A verdict on an old value must not remove a new one. */
    boolean showsValues() {
      return true;
    }

    @Override
    public boolean containsAll(Collection<?> elements) {
      return CallMoments.call(() -> elements.stream().allMatch(of(map.oneVersion())::contains));
    }

    @Override
    public Object[] toArray() {
      return CallMoments.call(() -> super.toArray());
    }

    @Override
    public <T extends @Nullable Object> T[] toArray(T[] target) {
      return CallMoments.call(() -> super.toArray(target));
    }

    @Override
    public void forEach(Consumer<? super E> action) {
      CallMoments.run(() -> super.forEach(action));
    }

    @Override
    public String toString() {
      return Places.unnoted(() -> CallMoments.call(() -> super.toString()));
    }

    @Override
    public Spliterator<E> spliterator() {
      return map.spliterator(this::of, this instanceof Set ? Spliterator.DISTINCT : 0);
    }

    @Override
    public Iterator<E> iterator() {
      Cursor<K, V> cursor = map.cursor();
      return new Iterator<E>() {
        private boolean removable;

        @Override
        public boolean hasNext() {
          return cursor.hasNext();
        }

        @Override
        public E next() {
          cursor.advance();
          removable = true;
          return element(cursor);
        }

        @Override
        public void remove() {
          if (!removable) {
            throw new IllegalStateException();
          }
          cursor.remove();
          removable = false;
        }
      };
    }
  }

  /** A view with a set's equality. */
  private abstract static class SetView<
          K extends @Nullable Object, V extends @Nullable Object, E extends @Nullable Object>
      extends View<K, V, E> implements Set<E> {
    SetView(SharedMap<K, V> map) {
      super(map);
    }

    @Override
    public boolean removeAll(Collection<?> unwanted) {
      return unwanted.size() >= size()
          ? super.removeAll(unwanted)
          : ManySaves.removeEach(this, unwanted);
    }

    @Override
    public final boolean equals(@Nullable Object other) {
      return other instanceof Set<?> set && CallMoments.call(() -> hasElementsOf(set));
    }

    private boolean hasElementsOf(Set<?> set) {
      Collection<E> version = of(map.oneVersion());
      try {
        return set == this || (version.size() == set.size() && version.containsAll(set));
      } catch (ClassCastException | NullPointerException cannotBeHere) {
        return false;
      }
    }

    @Override
    public final int hashCode() {
      return CallMoments.call(this::sumOfHashes);
    }

    private int sumOfHashes() {
      int sum = 0;
      for (E element : this) {
        sum += Objects.hashCode(element);
      }
      return sum;
    }
  }

  /** A map's {@link Map#keySet}. */
  static class Keys<K extends @Nullable Object, V extends @Nullable Object>
      extends SetView<K, V, K> {
    Keys(SharedMap<K, V> map) {
      super(map);
    }

    @Override
    K element(Cursor<K, V> cursor) {
      return cursor.key();
    }

    @Override
    Collection<K> of(SharedMap<K, V> version) {
      return version.keySet();
    }

    @Override
    boolean showsValues() {
      return false;
    }

    @Override
    public boolean contains(@Nullable Object key) {
      return map.containsKey(key);
    }

    @Override
    public boolean remove(@Nullable Object key) {
      return map.removeKey(key);
    }
  }

  /** A map's {@link Map#values}. */
  public static final class Values<K extends @Nullable Object, V extends @Nullable Object>
      extends View<K, V, V> {
    Values(SharedMap<K, V> map) {
      super(map);
    }

    @Override
    V element(Cursor<K, V> cursor) {
      return cursor.value();
    }

    @Override
    Collection<V> of(SharedMap<K, V> version) {
      return version.values();
    }

    @Override
    public boolean contains(@Nullable Object value) {
      return map.containsValue(value);
    }
  }

  /** A map's {@link Map#entrySet}. */
  static final class Entries<K extends @Nullable Object, V extends @Nullable Object>
      extends SetView<K, V, Map.Entry<K, V>> {
    private final SharedMap<K, V> written;

    /** Reads {@code map}, which may be one version of {@code written}. */
    Entries(SharedMap<K, V> map, SharedMap<K, V> written) {
      super(map);
      this.written = written;
    }

    @Override
    Map.Entry<K, V> element(Cursor<K, V> cursor) {
      return cursor.entry(written);
    }

    @Override
    Collection<Map.Entry<K, V>> of(SharedMap<K, V> version) {
      return new Entries<>(version, written);
    }

    @Override
    public boolean contains(@Nullable Object element) {
      return element instanceof Map.Entry<?, ?> entry
          && CallMoments.call(() -> map.containsEntry(entry.getKey(), entry.getValue()));
    }

    @Override
    public boolean remove(@Nullable Object element) {
      return element instanceof Map.Entry<?, ?> entry
          && map.removeEntry(entry.getKey(), entry.getValue());
    }

    @Override
    public boolean add(Map.Entry<K, V> entry) {
      return map.addEntry(entry);
    }
  }

  /** A concurrent map's entry. As in the JDK, it keeps the value that it was made with. */
  @SuppressWarnings("serial")
  static final class WriteThrough<K extends @Nullable Object, V extends @Nullable Object>
      extends AbstractMap.SimpleEntry<K, V> {
    private final SharedMap<K, V> map;

    WriteThrough(SharedMap<K, V> map, K key, V value) {
      super(key, value);
      this.map = map;
    }

    @Override
    public V setValue(V value) {
      map.setValue(getKey(), value);
      V before = super.setValue(value);
      Undoing.before(this, () -> () -> super.setValue(before));
      return before;
    }
  }
}
