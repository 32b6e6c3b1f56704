package io.oneheap.runtime.collections.early;

import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.Shell;
import io.oneheap.runtime.collections.maps.AccessedMap;
import io.oneheap.runtime.collections.maps.SharedMap;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A plain map's entries, each of which reads and writes the backing once the map is shared. */
public final class EarlyEntries<K, V> extends EarlyView.OfSet<Map.Entry<K, V>> {
  public EarlyEntries(Set<Map.Entry<K, V>> plain, Shell shell, Supplier<?> again) {
    super(plain, shell, again);
  }

  @Override
  public Iterator<Map.Entry<K, V>> iterator() {
    if (!isPlain()) {
      return super.iterator();
    }
    Iterator<Map.Entry<K, V>> entries = Early.iterator(plain.iterator(), shell);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return entries.hasNext();
      }

      @Override
      public Map.Entry<K, V> next() {
        return new Entry<>(entries.next(), shell);
      }

      @Override
      public void remove() {
        entries.remove();
      }
    };
  }

  @Override
  public Spliterator<Map.Entry<K, V>> spliterator() {
    Spliterator<Map.Entry<K, V>> entries = super.spliterator();
    return isPlain() ? new Guarding<>(entries, shell) : entries;
  }

  @Override
  public boolean removeIf(Predicate<? super Map.Entry<K, V>> filter) {
    Objects.requireNonNull(filter);
    return super.removeIf(isPlain() ? entry -> filter.test(new Entry<>(entry, shell)) : filter);
  }

  private record Guarding<K, V>(Spliterator<Map.Entry<K, V>> plain, Shell shell)
      implements Spliterator<Map.Entry<K, V>> {
    @Override
    public boolean tryAdvance(Consumer<? super Map.Entry<K, V>> action) {
      Objects.requireNonNull(action);
      return plain.tryAdvance(entry -> action.accept(new Entry<>(entry, shell)));
    }

    @Override
    public void forEachRemaining(Consumer<? super Map.Entry<K, V>> action) {
      Objects.requireNonNull(action);
      plain.forEachRemaining(entry -> action.accept(new Entry<>(entry, shell)));
    }

    @Override
    public @Nullable Spliterator<Map.Entry<K, V>> trySplit() {
      Spliterator<Map.Entry<K, V>> prefix = plain.trySplit();
      return prefix == null ? null : new Guarding<>(prefix, shell);
    }

    @Override
    public long estimateSize() {
      return plain.estimateSize();
    }

    @Override
    public int characteristics() {
      return plain.characteristics();
    }

    @Override
    public Comparator<? super Map.Entry<K, V>> getComparator() {
      return plain.getComparator();
    }
  }

  /** One entry that follows its map. */
  public record Entry<K, V>(Map.Entry<K, V> plain, Shell shell) implements Map.Entry<K, V> {
    @Override
    public K getKey() {
      return plain.getKey();
    }

    @Override
    public V getValue() {
      Object backing = shell.oneheapBacking();
      Object quiet = backing instanceof AccessedMap<?, ?> map ? map.quiet() : backing;
      return quiet instanceof Map<?, ?> shared && shared.containsKey(getKey())
          ? Contents.cast(shared.get(getKey()))
          : plain.getValue();
    }

    @Override
    public V setValue(V value) {
      if (shell.oneheapBacking() == null) {
        V replaced = plain.setValue(value);
        Early.requirePlainAfterWrite(shell);
        return replaced;
      }
      V previous = getValue();
      Contents.<SharedMap<K, V>>cast(shell.oneheapBacking()).setValue(getKey(), value);
      return previous;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Map.Entry<?, ?> that
          && Objects.equals(getKey(), that.getKey())
          && Objects.equals(getValue(), that.getValue());
    }

    @Override
    public int hashCode() {
      return Objects.hashCode(getKey()) ^ Objects.hashCode(getValue());
    }

    @Override
    public String toString() {
      return getKey() + "=" + getValue();
    }
  }
}
