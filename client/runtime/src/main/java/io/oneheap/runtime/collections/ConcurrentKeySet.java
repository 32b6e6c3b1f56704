package io.oneheap.runtime.collections;

import java.io.Serializable;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.Set;
import java.util.Spliterator;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Stands in for what {@link ConcurrentHashMap#newKeySet} returns, which cannot be extended. Stored
 * heaps name this class, so it must keep its name and its package.
 */
public class ConcurrentKeySet<E> extends AbstractSet<E> implements Serializable {
  private static final long serialVersionUID = 1;

  private final Set<E> keys;

  public ConcurrentKeySet() {
    keys = ConcurrentHashMap.newKeySet();
  }

  public ConcurrentKeySet(int capacity) {
    keys = ConcurrentHashMap.newKeySet(capacity);
  }

  public ConcurrentKeySet(Collection<? extends E> elements) {
    this(elements.size());
    keys.addAll(elements);
  }

  @Override
  public int size() {
    return keys.size();
  }

  @Override
  public boolean contains(Object element) {
    return keys.contains(element);
  }

  @Override
  public boolean add(E element) {
    return keys.add(element);
  }

  @Override
  public boolean remove(Object element) {
    return keys.remove(element);
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    return keys.removeIf(filter);
  }

  @Override
  public boolean retainAll(Collection<?> wanted) {
    return keys.retainAll(wanted);
  }

  @Override
  public void clear() {
    keys.clear();
  }

  @Override
  public Iterator<E> iterator() {
    return keys.iterator();
  }

  @Override
  public Spliterator<E> spliterator() {
    return keys.spliterator();
  }

  /** Serializes as the JDK's own set, which needs no agent to read. */
  private Object writeReplace() {
    return keys;
  }
}
