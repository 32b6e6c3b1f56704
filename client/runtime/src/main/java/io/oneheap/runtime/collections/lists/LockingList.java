package io.oneheap.runtime.collections.lists;

import io.oneheap.node.object.Slots;
import io.oneheap.node.section.EntryReads.Many;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.DeferredChanges;
import io.oneheap.runtime.collections.contents.ReflectiveCalls;
import io.oneheap.runtime.collections.contents.SharedSpliterator;
import io.oneheap.runtime.sharing.EntryOverwrites;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A copy-on-write list, or a range of one in either direction: a {@link SlotList} under a lock of
 * its own. Versions are immutable already, so nothing is copied, and a read holds the lock only to
 * pick one. As in the JDK, the lock is not the list's monitor.
 */
public final class LockingList<E extends @Nullable Object> extends OneMomentList<E>
    implements Backing, RandomAccess {
  private final SlotList<E> range;
  private final boolean backwards;

  /** The range in this view's direction. */
  private final List<E> slots;

  public LockingList(Contents contents) {
    this(new SlotList<>(contents), false);
  }

  private LockingList(SlotList<E> range, boolean backwards) {
    this.range = range;
    this.backwards = backwards;
    slots = directed(range);
  }

  /** Only Java 21 and later ask for a reverse, and they can make one of any list. */
  private List<E> directed(List<E> list) {
    return backwards ? ReflectiveCalls.invoke(list, List.class, "reversed") : list;
  }

  @Override
  public Contents contents() {
    return range.contents();
  }

  public List<E> reversed() {
    return new LockingList<>(range, !backwards);
  }

  private List<E> now() {
    Slots version = contents().readGuarded();
    EntryOverwrites.saw(contents().handle(), version, Many.ALL, false);
    return Collections.unmodifiableList(directed(range.elementsOf(version)));
  }

  private <T extends @Nullable Object> T change(Supplier<T> call) {
    return contents().changeGuarded(call);
  }

  private void apply(Runnable call) {
    change(
        () -> {
          call.run();
          return true;
        });
  }

  @Override
  public int size() {
    return range.elementsOf(contents().readGuarded()).size();
  }

  @Override
  public E get(int index) {
    Slots version = contents().readGuarded();
    List<E> now = directed(range.elementsOf(version));
    E element = now.get(index);
    range.gotInBody(version, backwards ? now.size() - 1 - index : index);
    return element;
  }

  public E getFirst() {
    return atEnd(backwards);
  }

  public E getLast() {
    return atEnd(!backwards);
  }

  private E atEnd(boolean isLast) {
    Slots version = contents().readGuarded();
    List<E> now = range.elementsOf(version);
    if (now.isEmpty()) {
      throw new NoSuchElementException();
    }
    int index = isLast ? now.size() - 1 : 0;
    range.gotInBody(version, index);
    return now.get(index);
  }

  @Override
  public int lastIndexOf(@Nullable Object element) {
    return CallMoments.call(() -> now().lastIndexOf(element));
  }

  public int indexOf(E element, int from) {
    List<E> now = now();
    int found = now.subList(Math.min(from, now.size()), now.size()).indexOf(element);
    return found < 0 ? found : from + found;
  }

  public int lastIndexOf(E element, int from) {
    return now().subList(0, Math.max(from, -1) + 1).lastIndexOf(element);
  }

  @Override
  public boolean containsAll(Collection<?> wanted) {
    return CallMoments.call(() -> now().containsAll(wanted));
  }

  @Override
  public Iterator<E> iterator() {
    return now().iterator();
  }

  @Override
  public ListIterator<E> listIterator(int index) {
    return now().listIterator(index);
  }

  @Override
  public Spliterator<E> spliterator() {
    return new SharedSpliterator<>(
        Spliterators.spliterator(now(), Spliterator.IMMUTABLE | Spliterator.ORDERED));
  }

  @Override
  public List<E> subList(int from, int to) {
    return contents()
        .guarded(
            Mode.READ,
            () -> {
              int size = range.size();
              Objects.checkFromToIndex(from, to, size);
              return new LockingList<>(
                  backwards ? range.subList(size - to, size - from) : range.subList(from, to),
                  backwards);
            });
  }

  @Override
  public E set(int index, E element) {
    return change(
        () -> {
          range.beforeSetInBody(backwards ? range.size() - 1 - index : index);
          return slots.set(index, element);
        });
  }

  @Override
  public boolean add(E element) {
    if (DeferredChanges.areAllowed(contents())) {
      DeferredChanges.defer(contents(), () -> change(() -> slots.add(element)), element);
      return true;
    }
    return change(() -> slots.add(element));
  }

  @Override
  public void add(int index, E element) {
    apply(() -> slots.add(index, element));
  }

  public boolean addIfAbsent(E element) {
    return !contains(element) && change(() -> !slots.contains(element) && slots.add(element));
  }

  @Override
  public boolean addAll(Collection<? extends E> added) {
    boolean waits = DeferredChanges.areAllowedInBulk(contents());
    List<E> copy = new ArrayList<>(added);
    if (waits) {
      DeferredChanges.defer(contents(), () -> change(() -> slots.addAll(copy)), copy.toArray());
      return true;
    }
    return change(() -> slots.addAll(copy));
  }

  @Override
  public boolean addAll(int index, Collection<? extends E> added) {
    List<E> copy = new ArrayList<>(added);
    return change(() -> slots.addAll(index, copy));
  }

  public int addAllAbsent(Collection<? extends E> added) {
    List<E> candidates = new ArrayList<>(added);
    return change(
        () -> {
          List<E> absent = new ArrayList<>();
          for (E each : candidates) {
            if (!slots.contains(each) && !absent.contains(each)) {
              absent.add(each);
            }
          }
          slots.addAll(absent);
          return absent.size();
        });
  }

  @Override
  public E remove(int index) {
    return change(() -> slots.remove(index));
  }

  @Override
  public boolean remove(@Nullable Object element) {
    return contains(element) && change(() -> slots.remove(element));
  }

  public E removeFirst() {
    return change(backwards ? range::removeLast : range::removeFirst);
  }

  public E removeLast() {
    return change(backwards ? range::removeFirst : range::removeLast);
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    return change(() -> slots.removeIf(filter));
  }

  @Override
  public boolean removeAll(Collection<?> unwanted) {
    return change(() -> slots.removeAll(unwanted));
  }

  @Override
  public boolean retainAll(Collection<?> wanted) {
    return change(() -> slots.retainAll(wanted));
  }

  @Override
  public void clear() {
    apply(slots::clear);
  }

  @Override
  public void replaceAll(UnaryOperator<E> operator) {
    apply(() -> range.replaceAllAtOnce(operator));
  }

  @Override
  public void sort(@Nullable Comparator<? super E> order) {
    apply(() -> slots.sort(order));
  }
}
