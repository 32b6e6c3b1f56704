package io.oneheap.runtime.collections;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/**
 * What woven code calls in place of the JDK's static methods that create collections. Each has the
 * name and parameters of the one it replaces, and gives a result that can be shared.
 */
@SuppressWarnings("NonApiType") // The JDK's methods return these classes.
public final class CollectionHooks {
  private CollectionHooks() {}

  public static <E> Set<E> newKeySet() {
    return Substitute.CONCURRENT_SET.create();
  }

  public static <E> Set<E> newKeySet(int capacity) {
    return Substitute.CONCURRENT_SET.createFor(capacity);
  }

  public static <K, V> HashMap<K, V> newHashMap(int expected) {
    return Substitute.HASH_MAP.createFor(expected);
  }

  public static <E> HashSet<E> newHashSet(int expected) {
    return Substitute.HASH_SET.createFor(expected);
  }

  public static <K, V> LinkedHashMap<K, V> newLinkedHashMap(int expected) {
    return Substitute.LINKED_MAP.createFor(expected);
  }

  public static <E> LinkedHashSet<E> newLinkedHashSet(int expected) {
    return Substitute.LINKED_SET.createFor(expected);
  }

  public static <E> Collection<E> synchronizedCollection(Collection<E> wrapped) {
    return Synchronized.wrap(Collection.class, wrapped);
  }

  public static <E> List<E> synchronizedList(List<E> wrapped) {
    return Synchronized.wrap(List.class, wrapped);
  }

  public static <E> Set<E> synchronizedSet(Set<E> wrapped) {
    return Synchronized.wrap(Set.class, wrapped);
  }

  public static <E> SortedSet<E> synchronizedSortedSet(SortedSet<E> wrapped) {
    return Synchronized.wrap(SortedSet.class, wrapped);
  }

  public static <E> NavigableSet<E> synchronizedNavigableSet(NavigableSet<E> wrapped) {
    return Synchronized.wrap(NavigableSet.class, wrapped);
  }

  public static <K, V> Map<K, V> synchronizedMap(Map<K, V> wrapped) {
    return Synchronized.wrap(Map.class, wrapped);
  }

  public static <K, V> SortedMap<K, V> synchronizedSortedMap(SortedMap<K, V> wrapped) {
    return Synchronized.wrap(SortedMap.class, wrapped);
  }

  public static <K, V> NavigableMap<K, V> synchronizedNavigableMap(NavigableMap<K, V> wrapped) {
    return Synchronized.wrap(NavigableMap.class, wrapped);
  }

  public static <T> Collector<T, ?, List<T>> toList() {
    return into(Substitute.ARRAY_LIST, Collectors.toList());
  }

  public static <T> Collector<T, ?, Set<T>> toSet() {
    return into(Substitute.HASH_SET, Collectors.toSet());
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<? super T, ? extends K> key, Function<? super T, ? extends V> value) {
    return into(Substitute.HASH_MAP, Collectors.toMap(key, value));
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<? super T, ? extends K> key,
      Function<? super T, ? extends V> value,
      BinaryOperator<V> merge) {
    return Collectors.toMap(key, value, merge, Substitute.HASH_MAP::create);
  }

  public static <T, K, V> Collector<T, ?, ConcurrentMap<K, V>> toConcurrentMap(
      Function<? super T, ? extends K> key, Function<? super T, ? extends V> value) {
    return into(Substitute.CONCURRENT_MAP, Collectors.toConcurrentMap(key, value));
  }

  public static <T, K, V> Collector<T, ?, ConcurrentMap<K, V>> toConcurrentMap(
      Function<? super T, ? extends K> key,
      Function<? super T, ? extends V> value,
      BinaryOperator<V> merge) {
    return Collectors.toConcurrentMap(key, value, merge, Substitute.CONCURRENT_MAP::create);
  }

  public static <T, K> Collector<T, ?, Map<K, List<T>>> groupingBy(
      Function<? super T, ? extends K> classifier) {
    return groupingBy(classifier, toList());
  }

  public static <T, K, A, D> Collector<T, ?, Map<K, D>> groupingBy(
      Function<? super T, ? extends K> classifier, Collector<? super T, A, D> downstream) {
    return Collectors.groupingBy(classifier, Substitute.HASH_MAP::create, downstream);
  }

  public static <T, K> Collector<T, ?, ConcurrentMap<K, List<T>>> groupingByConcurrent(
      Function<? super T, ? extends K> classifier) {
    return groupingByConcurrent(classifier, toList());
  }

  public static <T, K, A, D> Collector<T, ?, ConcurrentMap<K, D>> groupingByConcurrent(
      Function<? super T, ? extends K> classifier, Collector<? super T, A, D> downstream) {
    return Collectors.groupingByConcurrent(
        classifier, Substitute.CONCURRENT_MAP::create, downstream);
  }

  public static <T> Collector<T, ?, Map<Boolean, List<T>>> partitioningBy(
      Predicate<? super T> predicate) {
    return partitioningBy(predicate, toList());
  }

  /** The JDK's result is a map of its own kind, with false before true, as in a hash map. */
  public static <T, A, D> Collector<T, ?, Map<Boolean, D>> partitioningBy(
      Predicate<? super T> predicate, Collector<? super T, A, D> downstream) {
    return Collectors.collectingAndThen(
        Collectors.partitioningBy(predicate, downstream),
        halves -> {
          Map<Boolean, D> map = Substitute.HASH_MAP.create();
          map.putAll(halves);
          return map;
        });
  }

  /** Returns a JDK collector, which must fill the substitute's plain class, with a new supplier. */
  private static <T, A, R> Collector<T, A, R> into(Substitute substitute, Collector<T, A, R> jdk) {
    return Collector.of(
        substitute::create,
        jdk.accumulator(),
        jdk.combiner(),
        jdk.finisher(),
        jdk.characteristics().toArray(Collector.Characteristics[]::new));
  }
}
