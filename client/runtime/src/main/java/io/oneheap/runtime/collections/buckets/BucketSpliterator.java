package io.oneheap.runtime.collections.buckets;

import io.oneheap.runtime.collections.contents.LateSpliterators;
import io.oneheap.runtime.collections.maps.SharedMap;
import java.util.Objects;
import java.util.Spliterator;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Splits a concurrent map into pages, so that each thread fetches what it is about to read. */
final class BucketSpliterator<K, V, E extends @Nullable Object> implements Spliterator<E> {
  private final BucketCursor<K, V> cursor;
  private final Function<SharedMap.Cursor<K, V>, E> element;
  private final int characteristics;

  private BucketSpliterator(
      BucketCursor<K, V> cursor, Function<SharedMap.Cursor<K, V>, E> element, int characteristics) {
    this.cursor = cursor;
    this.element = element;
    this.characteristics = characteristics;
  }

  static <K, V, E extends @Nullable Object> Spliterator<E> of(
      BucketMap<K, V> map, Function<SharedMap.Cursor<K, V>, E> element, int characteristics) {
    return LateSpliterators.of(
        () -> new BucketSpliterator<>(map.cursor(), element, characteristics), characteristics);
  }

  @Override
  public boolean tryAdvance(Consumer<? super E> action) {
    Objects.requireNonNull(action);
    if (!cursor.hasNext()) {
      return false;
    }
    cursor.advance();
    action.accept(element.apply(cursor));
    return true;
  }

  @Override
  public @Nullable Spliterator<E> trySplit() {
    BucketCursor<K, V> part = cursor.split();
    return part == null ? null : new BucketSpliterator<>(part, element, characteristics);
  }

  @Override
  public long estimateSize() {
    return cursor.estimateSize();
  }

  @Override
  public int characteristics() {
    return characteristics;
  }
}
