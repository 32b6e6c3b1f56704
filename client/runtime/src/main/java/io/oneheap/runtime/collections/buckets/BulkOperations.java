package io.oneheap.runtime.collections.buckets;

import static java.util.Objects.requireNonNull;

import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.maps.SharedMap;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Function;
import java.util.function.IntBinaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntBiFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * ConcurrentHashMap's searches and reductions. They run on the calling thread, a page at a time,
 * whatever the {@code threshold} for parallel work, which is only ever a hint.
 */
@SuppressWarnings("UnusedVariable")
public abstract class BulkOperations<K, V> extends SharedMap<K, V> {
  BulkOperations(Contents contents) {
    super(contents);
  }

  public void forEach(long threshold, BiConsumer<? super K, ? super V> action) {
    forEach(action);
  }

  public <U> void forEach(
      long threshold,
      BiFunction<? super K, ? super V, ? extends U> transform,
      Consumer<? super U> action) {
    forEachEntry(threshold, ofEntry(transform), action);
  }

  public <U> @Nullable U search(
      long threshold, BiFunction<? super K, ? super V, ? extends U> find) {
    return searchEntries(threshold, ofEntry(find));
  }

  public <U> @Nullable U reduce(
      long threshold,
      BiFunction<? super K, ? super V, ? extends U> transform,
      BiFunction<? super U, ? super U, ? extends U> reducer) {
    return reduceEntries(threshold, ofEntry(transform), reducer);
  }

  public double reduceToDouble(
      long threshold,
      ToDoubleBiFunction<? super K, ? super V> transform,
      double basis,
      DoubleBinaryOperator reducer) {
    requireNonNull(transform);
    return reduceEntriesToDouble(
        threshold,
        entry -> transform.applyAsDouble(entry.getKey(), entry.getValue()),
        basis,
        reducer);
  }

  public long reduceToLong(
      long threshold,
      ToLongBiFunction<? super K, ? super V> transform,
      long basis,
      LongBinaryOperator reducer) {
    requireNonNull(transform);
    return reduceEntriesToLong(
        threshold,
        entry -> transform.applyAsLong(entry.getKey(), entry.getValue()),
        basis,
        reducer);
  }

  public int reduceToInt(
      long threshold,
      ToIntBiFunction<? super K, ? super V> transform,
      int basis,
      IntBinaryOperator reducer) {
    requireNonNull(transform);
    return reduceEntriesToInt(
        threshold, entry -> transform.applyAsInt(entry.getKey(), entry.getValue()), basis, reducer);
  }

  public void forEachKey(long threshold, Consumer<? super K> action) {
    keySet().forEach(action);
  }

  public <U> void forEachKey(
      long threshold, Function<? super K, ? extends U> transform, Consumer<? super U> action) {
    results(keySet(), transform).forEach(action);
  }

  public <U> @Nullable U searchKeys(long threshold, Function<? super K, ? extends U> find) {
    return results(keySet(), find).findFirst().orElse(null);
  }

  public @Nullable K reduceKeys(
      long threshold, BiFunction<? super K, ? super K, ? extends K> reducer) {
    return reduceKeys(threshold, Function.<K>identity(), reducer);
  }

  public <U> @Nullable U reduceKeys(
      long threshold,
      Function<? super K, ? extends U> transform,
      BiFunction<? super U, ? super U, ? extends U> reducer) {
    return fold(results(keySet(), transform), reducer);
  }

  public double reduceKeysToDouble(
      long threshold,
      ToDoubleFunction<? super K> transform,
      double basis,
      DoubleBinaryOperator reducer) {
    return keySet().stream().mapToDouble(transform).reduce(basis, reducer);
  }

  public long reduceKeysToLong(
      long threshold, ToLongFunction<? super K> transform, long basis, LongBinaryOperator reducer) {
    return keySet().stream().mapToLong(transform).reduce(basis, reducer);
  }

  public int reduceKeysToInt(
      long threshold, ToIntFunction<? super K> transform, int basis, IntBinaryOperator reducer) {
    return keySet().stream().mapToInt(transform).reduce(basis, reducer);
  }

  public void forEachValue(long threshold, Consumer<? super V> action) {
    values().forEach(action);
  }

  public <U> void forEachValue(
      long threshold, Function<? super V, ? extends U> transform, Consumer<? super U> action) {
    results(values(), transform).forEach(action);
  }

  public <U> @Nullable U searchValues(long threshold, Function<? super V, ? extends U> find) {
    return results(values(), find).findFirst().orElse(null);
  }

  public @Nullable V reduceValues(
      long threshold, BiFunction<? super V, ? super V, ? extends V> reducer) {
    return reduceValues(threshold, Function.<V>identity(), reducer);
  }

  public <U> @Nullable U reduceValues(
      long threshold,
      Function<? super V, ? extends U> transform,
      BiFunction<? super U, ? super U, ? extends U> reducer) {
    return fold(results(values(), transform), reducer);
  }

  public double reduceValuesToDouble(
      long threshold,
      ToDoubleFunction<? super V> transform,
      double basis,
      DoubleBinaryOperator reducer) {
    return values().stream().mapToDouble(transform).reduce(basis, reducer);
  }

  public long reduceValuesToLong(
      long threshold, ToLongFunction<? super V> transform, long basis, LongBinaryOperator reducer) {
    return values().stream().mapToLong(transform).reduce(basis, reducer);
  }

  public int reduceValuesToInt(
      long threshold, ToIntFunction<? super V> transform, int basis, IntBinaryOperator reducer) {
    return values().stream().mapToInt(transform).reduce(basis, reducer);
  }

  public void forEachEntry(long threshold, Consumer<? super Map.Entry<K, V>> action) {
    entrySet().forEach(action);
  }

  public <U> void forEachEntry(
      long threshold,
      Function<? super Map.Entry<K, V>, ? extends U> transform,
      Consumer<? super U> action) {
    results(entrySet(), transform).forEach(action);
  }

  public <U> @Nullable U searchEntries(
      long threshold, Function<? super Map.Entry<K, V>, ? extends U> find) {
    return results(entrySet(), find).findFirst().orElse(null);
  }

  public Map.@Nullable Entry<K, V> reduceEntries(
      long threshold,
      BiFunction<? super Map.Entry<K, V>, ? super Map.Entry<K, V>, ? extends Map.Entry<K, V>>
          reducer) {
    return reduceEntries(threshold, Function.<Map.Entry<K, V>>identity(), reducer);
  }

  public <U> @Nullable U reduceEntries(
      long threshold,
      Function<? super Map.Entry<K, V>, ? extends U> transform,
      BiFunction<? super U, ? super U, ? extends U> reducer) {
    return fold(results(entrySet(), transform), reducer);
  }

  public double reduceEntriesToDouble(
      long threshold,
      ToDoubleFunction<? super Map.Entry<K, V>> transform,
      double basis,
      DoubleBinaryOperator reducer) {
    return entrySet().stream().mapToDouble(transform).reduce(basis, reducer);
  }

  public long reduceEntriesToLong(
      long threshold,
      ToLongFunction<? super Map.Entry<K, V>> transform,
      long basis,
      LongBinaryOperator reducer) {
    return entrySet().stream().mapToLong(transform).reduce(basis, reducer);
  }

  public int reduceEntriesToInt(
      long threshold,
      ToIntFunction<? super Map.Entry<K, V>> transform,
      int basis,
      IntBinaryOperator reducer) {
    return entrySet().stream().mapToInt(transform).reduce(basis, reducer);
  }

  private <U> Function<Map.Entry<K, V>, U> ofEntry(
      BiFunction<? super K, ? super V, ? extends U> function) {
    requireNonNull(function);
    return entry -> function.apply(entry.getKey(), entry.getValue());
  }

  /** A transform returns null for what it wants left out. */
  private static <T, U> Stream<U> results(
      Collection<T> view, Function<? super T, ? extends U> transform) {
    return view.stream().<U>map(transform).filter(Objects::nonNull);
  }

  /** A reducer may return null, which drops what it was given. */
  private static <U> @Nullable U fold(
      Stream<U> results, BiFunction<? super U, ? super U, ? extends U> reducer) {
    requireNonNull(reducer);
    return results.reduce(null, (sum, next) -> sum == null ? next : reducer.apply(sum, next));
  }
}
