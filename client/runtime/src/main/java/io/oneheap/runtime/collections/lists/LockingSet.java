package io.oneheap.runtime.collections.lists;

import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.SharedSpliterator;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A copy-on-write set. As in the JDK, it is such a list with no element twice. */
public final class LockingSet<E extends @Nullable Object> extends AbstractSet<E>
    implements Backing {
  private final LockingList<E> list;

  public LockingSet(Contents contents) {
    list = new LockingList<>(contents);
  }

  @Override
  public Contents contents() {
    return list.contents();
  }

  @Override
  public int size() {
    return list.size();
  }

  @Override
  public Iterator<E> iterator() {
    return list.iterator();
  }

  @Override
  public Spliterator<E> spliterator() {
    return new SharedSpliterator<>(
        Spliterators.spliterator(list.toArray(), Spliterator.IMMUTABLE | Spliterator.DISTINCT));
  }

  @Override
  public boolean add(E element) {
    return list.addIfAbsent(element);
  }

  @Override
  public boolean addAll(Collection<? extends E> added) {
    return list.addAllAbsent(added) > 0;
  }

  @Override
  public boolean remove(@Nullable Object element) {
    return list.remove(element);
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    return list.removeIf(filter);
  }

  @Override
  public boolean removeAll(Collection<?> unwanted) {
    return list.removeAll(unwanted);
  }

  @Override
  public boolean retainAll(Collection<?> wanted) {
    return list.retainAll(wanted);
  }

  @Override
  public void clear() {
    list.clear();
  }
}
