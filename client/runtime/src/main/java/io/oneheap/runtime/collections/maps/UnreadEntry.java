package io.oneheap.runtime.collections.maps;

import java.io.Serializable;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A concurrent map's entry that fetches its value only when that is asked for. */
@SuppressWarnings("serial") // No field is ever written.
public final class UnreadEntry<K, V> implements Map.Entry<K, V>, Serializable {
  private final SharedMap<K, V> map;
  private final K key;
  private final Supplier<V> value;
  private volatile Map.@Nullable Entry<K, V> read;

  public UnreadEntry(SharedMap<K, V> map, K key, Supplier<V> value) {
    this.map = map;
    this.key = key;
    this.value = value;
  }

  private Map.Entry<K, V> read() {
    Map.Entry<K, V> entry = read;
    if (entry == null) {
      entry = new MapViews.WriteThrough<>(map, key, value.get());
      read = entry;
    }
    return entry;
  }

  @Override
  public K getKey() {
    return key;
  }

  @Override
  public V getValue() {
    return read().getValue();
  }

  @Override
  public V setValue(V next) {
    return read().setValue(next);
  }

  @Override
  @SuppressWarnings("UndefinedEquals")
  public boolean equals(@Nullable Object other) {
    return read().equals(other);
  }

  @Override
  public int hashCode() {
    return read().hashCode();
  }

  @Override
  public String toString() {
    return read().toString();
  }

  private Object writeReplace() {
    return read();
  }
}
