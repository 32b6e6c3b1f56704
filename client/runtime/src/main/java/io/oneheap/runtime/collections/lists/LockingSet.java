package io.oneheap.runtime.collections.lists;

import io.oneheap.node.section.SeenValues;
import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.SharedSpliterator;
import io.oneheap.runtime.sharing.Places;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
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
  public boolean contains(@Nullable Object element) {
    boolean isIn = list.contains(element);
    Places.sawMember(contents().handle().id(), element, isIn);
    return isIn;
  }

  @Override
  public boolean add(E element) {
    return Places.areNoted() ? addAll(Collections.singleton(element)) : list.addIfAbsent(element);
  }

  /** Under an unshared lock, adding an element that is there counts as a write. */
  @Override
  public boolean addAll(Collection<? extends E> added) {
    if (!Places.areNoted()) {
      return list.addAllAbsent(added) > 0;
    }
    Contents contents = contents();
    List<E> all = new ArrayList<>(added);
    return contents.changeGuarded(
        () -> {
          contents.node().rewrites().ofPlace(contents.handle(), SeenValues.LENGTH, list.size());
          all.forEach(
              each -> Places.setMember(contents.handle(), each, list.contains(each), () -> {}));
          return list.addAllAbsent(all) > 0;
        });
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
