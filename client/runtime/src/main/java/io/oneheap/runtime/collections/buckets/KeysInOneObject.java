package io.oneheap.runtime.collections.buckets;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An index in one shared {@code HashMap}, which each node hashes for itself. */
record KeysInOneObject(Map<Object, Long> places) implements TextIndex {
  @Override
  public @Nullable Long get(Object key) {
    return places.get(key);
  }

  @Override
  public @Nullable Long putIfAbsent(Object key, long place) {
    return places.putIfAbsent(key, place);
  }

  @Override
  public void remove(Object key, long place) {
    places.remove(key, place);
  }
}
