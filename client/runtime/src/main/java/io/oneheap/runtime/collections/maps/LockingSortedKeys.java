package io.oneheap.runtime.collections.maps;

import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.sharing.Places;
import java.io.Serializable;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/** A concurrent sorted set, or such a map's keys, which cannot be added to. */
@SuppressWarnings("serial") // No field is ever written.
public final class LockingSortedKeys<E> extends SkipListView.Distinct<E>
    implements NavigableSet<E>, Backing, Serializable {
  private final LockingSortedMap<E, Boolean> map;
  private final boolean addable;

  public LockingSortedKeys(LockingSortedMap<E, Boolean> map, boolean addable) {
    this.map = map;
    this.addable = addable;
  }

  @Override
  public boolean add(E element) {
    if (!addable) {
      throw new UnsupportedOperationException();
    }
    // See SharedMap.addKey.
    return (Places.areNoted() ? map.put(element, true) : map.putIfAbsent(element, true)) == null;
  }

  @Override
  public void clear() {
    map.clear();
  }

  @Override
  public Contents contents() {
    return map.contents();
  }

  @Override
  public int size() {
    return map.size();
  }

  @Override
  public boolean contains(@Nullable Object element) {
    return map.containsKey(Objects.requireNonNull(element));
  }

  @Override
  public boolean remove(Object element) {
    return map.removeKey(element);
  }

  /** As in the JDK, a set goes by its own order whatever the sizes, and a map's keys do not. */
  @Override
  public boolean removeAll(Collection<?> unwanted) {
    return addable ? removeEach(unwanted) : super.removeAll(unwanted);
  }

  @Override
  boolean removeEach(Collection<?> unwanted) {
    return map.removeEach(this, unwanted);
  }

  @Override
  public boolean addAll(Collection<? extends E> elements) {
    if (!addable) {
      return super.addAll(elements);
    }
    return (Places.areNoted() || !containsAll(elements))
        && map.putPairs(SharedSet.pairs(elements), false);
  }

  @Override
  SkipListView<E> forOneCall() {
    return new LockingSortedKeys<>(map.forOneCall(), addable);
  }

  @Override
  public Iterator<E> iterator() {
    return map.walk(Map.Entry::getKey);
  }

  @Override
  public Iterator<E> descendingIterator() {
    return descendingSet().iterator();
  }

  @Override
  public @Nullable Comparator<? super E> comparator() {
    return map.comparator();
  }

  @Override
  public E first() {
    return map.firstKey();
  }

  @Override
  public @Nullable E pollFirst() {
    return SlotMap.keyOrNull(map.pollFirstEntry());
  }

  @Override
  public E last() {
    return map.lastKey();
  }

  @Override
  public @Nullable E pollLast() {
    return SlotMap.keyOrNull(map.pollLastEntry());
  }

  @Override
  public @Nullable E lower(E element) {
    return map.lowerKey(element);
  }

  @Override
  public @Nullable E floor(E element) {
    return map.floorKey(element);
  }

  @Override
  public @Nullable E ceiling(E element) {
    return map.ceilingKey(element);
  }

  @Override
  public @Nullable E higher(E element) {
    return map.higherKey(element);
  }

  @Override
  public NavigableSet<E> descendingSet() {
    return new LockingSortedKeys<>(map.descendingMap(), addable);
  }

  @Override
  public NavigableSet<E> subSet(E from, boolean fromInclusive, E to, boolean toInclusive) {
    return new LockingSortedKeys<>(map.subMap(from, fromInclusive, to, toInclusive), addable);
  }

  @Override
  public NavigableSet<E> subSet(E from, E to) {
    return subSet(from, true, to, false);
  }

  @Override
  public NavigableSet<E> headSet(E to, boolean inclusive) {
    return new LockingSortedKeys<>(map.headMap(to, inclusive), addable);
  }

  @Override
  public NavigableSet<E> headSet(E to) {
    return headSet(to, false);
  }

  @Override
  public NavigableSet<E> tailSet(E from, boolean inclusive) {
    return new LockingSortedKeys<>(map.tailMap(from, inclusive), addable);
  }

  @Override
  public NavigableSet<E> tailSet(E from) {
    return tailSet(from, true);
  }

  /** A range serializes as a copy in the JDK's class. */
  private Object writeReplace() {
    return new ConcurrentSkipListSet<>(this);
  }
}
