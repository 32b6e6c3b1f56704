package io.oneheap.runtime.collections.maps;

import java.io.Serializable;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A sorted set, or a sorted map's keys, which cannot be added to. */
@SuppressWarnings("serial") // No field is ever written.
public final class SortedKeys<E extends @Nullable Object> extends SharedSet<E>
    implements NavigableSet<E>, Serializable {
  private final SortedSlotMap<E, Boolean> sorted;
  private final boolean addable;

  public SortedKeys(SortedSlotMap<E, Boolean> map, boolean addable) {
    super(map);
    sorted = map;
    this.addable = addable;
  }

  @Override
  public boolean add(E element) {
    requireAddable();
    return super.add(element);
  }

  @Override
  public boolean addAll(Collection<? extends E> elements) {
    requireAddable();
    return super.addAll(elements);
  }

  private void requireAddable() {
    if (!addable) {
      throw new UnsupportedOperationException();
    }
  }

  @Override
  public @Nullable Comparator<? super E> comparator() {
    return sorted.comparator();
  }

  @Override
  public E first() {
    return sorted.firstKey();
  }

  @Override
  public E last() {
    return sorted.lastKey();
  }

  @Override
  public @Nullable E lower(E element) {
    return sorted.lowerKey(element);
  }

  @Override
  public @Nullable E floor(E element) {
    return sorted.floorKey(element);
  }

  @Override
  public @Nullable E ceiling(E element) {
    return sorted.ceilingKey(element);
  }

  @Override
  public @Nullable E higher(E element) {
    return sorted.higherKey(element);
  }

  @Override
  public @Nullable E pollFirst() {
    return SlotMap.keyOrNull(sorted.pollFirstEntry());
  }

  @Override
  public @Nullable E pollLast() {
    return SlotMap.keyOrNull(sorted.pollLastEntry());
  }

  @Override
  public NavigableSet<E> descendingSet() {
    return new SortedKeys<>(sorted.descendingMap(), addable);
  }

  @Override
  public Iterator<E> descendingIterator() {
    return descendingSet().iterator();
  }

  @Override
  public NavigableSet<E> subSet(E from, boolean fromInclusive, E to, boolean toInclusive) {
    return new SortedKeys<>(sorted.subMap(from, fromInclusive, to, toInclusive), addable);
  }

  @Override
  public SortedSet<E> subSet(E from, E to) {
    return subSet(from, true, to, false);
  }

  @Override
  public NavigableSet<E> headSet(E to, boolean inclusive) {
    return new SortedKeys<>(sorted.headMap(to, inclusive), addable);
  }

  @Override
  public SortedSet<E> headSet(E to) {
    return headSet(to, false);
  }

  @Override
  public NavigableSet<E> tailSet(E from, boolean inclusive) {
    return new SortedKeys<>(sorted.tailMap(from, inclusive), addable);
  }

  @Override
  public SortedSet<E> tailSet(E from) {
    return tailSet(from, true);
  }

  /** A range serializes as a copy in the JDK's class. */
  private Object writeReplace() {
    return new TreeSet<>(this);
  }
}
