package io.oneheap.runtime.collections.lists;

import io.oneheap.node.object.Slots;
import io.oneheap.node.section.EntryReads;
import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.Edits;
import io.oneheap.runtime.collections.contents.LateSpliterators;
import io.oneheap.runtime.collections.contents.ReadAhead;
import io.oneheap.runtime.collections.contents.Replacements;
import io.oneheap.runtime.sharing.EntryOverwrites;
import io.oneheap.runtime.sharing.Places;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.Spliterator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A list whose elements are an object's slots. Each call reads one version, and a bulk change does
 * all that can fail before its first write.
 */
public class SlotList<E extends @Nullable Object> extends OneMomentList<E>
    implements Backing, RandomAccess {
  /** A splice ships little, but moves every later slot on each machine. One call makes few. */
  private static final int MAX_SPLICES = 128;

  private final Contents contents;

  public SlotList(Contents contents) {
    this.contents = contents;
  }

  @Override
  public final Contents contents() {
    return contents;
  }

  /** Returns the slot of the first element. */
  int offset() {
    return 0;
  }

  int size(Slots version) {
    return version.length();
  }

  /** Precedes a write, and throws if the elements may not be where this list last saw them. */
  void requireInPlace() {}

  void splice(int slot, int removed, int inserted) {
    contents.splice(slot, removed, inserted);
  }

  @Override
  public int size() {
    return size(contents.readShape());
  }

  private Slots readAt(int index) {
    return contents.read(version -> index >= 0 && index < size(version) ? offset() + index : -1);
  }

  @Override
  public E get(int index) {
    Slots version = readAt(index);
    int slot = offset() + Objects.checkIndex(index, size(version));
    Places.sawKey(contents.handle().id(), slot, version, slot);
    return contents.get(version, slot);
  }

  /** An element, for the check on an atomic body's overwrites. Its key is its slot. */
  private record Element(Contents contents, Integer key) implements EntryReads.Entry {
    @Override
    public @Nullable Object in(Slots version) {
      return key >= 0 && key < version.length() ? contents.stored(version, key) : null;
    }

    @Override
    public boolean hasKey(Object other) {
      return key.equals(other);
    }
  }

  /** Precedes a copy-on-write list's {@link #set}. */
  void beforeSetInBody(int index) {
    EntryOverwrites.beforeStore(
        contents.handle(), new Element(contents, offset() + index), true, contents.name());
  }

  /** Follows a copy-on-write list's {@link #get}. */
  void gotInBody(Slots version, int index) {
    EntryOverwrites.saw(contents.handle(), version, offset() + index, true);
  }

  @Override
  public E set(int index, E element) {
    long id = contents.handle().id();
    Slots version = readAt(index);
    int slot = offset() + Objects.checkIndex(index, size(version));
    requireInPlace();
    E previous = contents.get(version, slot);
    Object stored = contents.encode(element);
    Places.overwrite(id, slot, version, slot, () -> contents.set(slot, stored));
    if (Places.areNoted()) {
      Places.afterWrite(() -> Places.sawKey(id, slot, readAt(index), slot));
    }
    return previous;
  }

  @Override
  public void add(int index, E element) {
    Objects.checkIndex(index, size() + 1);
    insert(
        index, new @Nullable Object[] {element}, new @Nullable Object[] {contents.encode(element)});
  }

  @Override
  public boolean addAll(Collection<? extends E> added) {
    return addAll(size(), added);
  }

  @Override
  public boolean addAll(int index, Collection<? extends E> added) {
    Objects.checkIndex(index, size() + 1);
    @Nullable Object[] elements = added.toArray();
    if (elements.length == 0) {
      return false;
    }
    insert(index, elements, contents.encodeAll(elements));
    return true;
  }

  private void insert(int index, @Nullable Object[] elements, @Nullable Object[] values) {
    Places.insert(
        contents.handle().id(),
        () -> Arrays.stream(elements).anyMatch(this::contains),
        () -> splice(offset() + index, 0, values.length));
    for (int i = 0; i < values.length; i++) {
      contents.set(offset() + index + i, values[i]);
    }
  }

  @Override
  public E remove(int index) {
    long id = contents.handle().id();
    Slots version = contents.read();
    int slot = offset() + Objects.checkIndex(index, size(version));
    E removed = contents.get(version, slot);
    Places.overwrite(id, slot, version, slot, () -> removeRange(index, index + 1));
    Places.forget(id);
    return removed;
  }

  @Override
  public boolean remove(@Nullable Object element) {
    return contents.removal(super.remove(element));
  }

  @Override
  protected void removeRange(int from, int to) {
    if (contents.removal(from < to)) {
      splice(offset() + from, to - from, 0);
    }
  }

  @Override
  public boolean removeAll(Collection<?> unwanted) {
    return removeIf(unwanted::contains);
  }

  @Override
  public boolean retainAll(Collection<?> wanted) {
    Objects.requireNonNull(wanted);
    return removeIf(element -> !wanted.contains(element));
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    Objects.requireNonNull(filter);
    return contents.removal(new Sieve<>(this).run(filter));
  }

  /** Returns whether the JDK's class removes each element before it tests the next. */
  boolean removesAsItGoes() {
    return false;
  }

  final void removeIndexes(BitSet unwanted) {
    int end = unwanted.length();
    for (int runs = 0; end > 0 && runs < MAX_SPLICES; runs++) {
      int start = unwanted.previousClearBit(end - 1) + 1;
      removeRange(start, end);
      end = unwanted.previousSetBit(start - 1) + 1;
    }
    if (end > 0) {
      closeGaps(unwanted, end);
    }
  }

  /** Removes the unwanted elements before {@code end} by moving the others down. */
  private void closeGaps(BitSet unwanted, int end) {
    Slots version = contents.read();
    int gap = unwanted.nextSetBit(0);
    for (int kept = unwanted.nextClearBit(gap);
        kept < end;
        kept = unwanted.nextClearBit(kept + 1)) {
      contents.set(offset() + gap++, contents.stored(version, offset() + kept));
    }
    removeRange(gap, end);
  }

  @Override
  public void replaceAll(UnaryOperator<E> operator) {
    Objects.requireNonNull(operator);
    Edits before = contents.edits();
    requireInPlace();
    Replacements replacements = new Replacements(contents);
    int slot = offset();
    for (E old : this) {
      Slots seen = contents.read();
      E next = operator.apply(old);
      contents.edits().requireNoResizeSince(before);
      Slots version = contents.read();
      if (next != old || !version.isSameAt(slot, seen)) {
        contents.set(slot, replacements.encode(version, slot, next));
      }
      slot++;
    }
    contents.wasSet(offset(), slot);
  }

  /** A copy-on-write list's function sees none of its own results. */
  final void replaceAllAtOnce(UnaryOperator<E> operator) {
    Objects.requireNonNull(operator);
    rewrite(elements -> elements.replaceAll(operator));
  }

  @Override
  public void sort(@Nullable Comparator<? super E> order) {
    rewrite(elements -> elements.sort(order));
  }

  /** Lets {@code change} work on a copy, then writes the elements that it replaced. */
  @SuppressWarnings("unchecked")
  private void rewrite(Consumer<List<E>> change) {
    Edits before = contents.edits();
    @Nullable Object[] old = toArray();
    requireInPlace();
    @Nullable Object[] elements = old.clone();
    change.accept((List<E>) Arrays.asList(elements));
    contents.edits().requireNoResizeSince(before);
    int[] replaced = IntStream.range(0, old.length).filter(i -> old[i] != elements[i]).toArray();
    if (replaced.length > 0) {
      @Nullable Object[] values = contents.encodeAll(elements);
      for (int index : replaced) {
        contents.set(offset() + index, values[index]);
      }
    }
    contents.wasSet(offset(), offset() + old.length);
  }

  @Override
  public Iterator<E> iterator() {
    return listIterator(0);
  }

  @Override
  public ListIterator<E> listIterator(int index) {
    return new SlotListIterator<>(this, index);
  }

  @Override
  public Spliterator<E> spliterator() {
    return LateSpliterators.sized(this::oneVersion, Spliterator.ORDERED);
  }

  @Override
  public int lastIndexOf(@Nullable Object element) {
    return CallMoments.call(() -> oneVersion().lastIndexOf(element));
  }

  @Override
  public boolean containsAll(Collection<?> elements) {
    return CallMoments.call(() -> oneVersion().containsAll(elements));
  }

  @Override
  public SlotList<E> subList(int from, int to) {
    Slots version = contents.read();
    Objects.checkFromToIndex(Math.min(from, Math.max(to, 0)), to, size(version));
    if (from > to) {
      throw new IllegalArgumentException("fromIndex(" + from + ") > toIndex(" + to + ")");
    }
    return new SlotRange<>(this, offset() + from, to - from, version);
  }

  // Lists have these four from Java 21 on, and deques always.

  public E getFirst() {
    return requireElements().get(0);
  }

  public E getLast() {
    List<E> elements = requireElements();
    return elements.get(elements.size() - 1);
  }

  public E removeFirst() {
    getFirst(); // The call rests on no earlier read.
    return remove(0);
  }

  public E removeLast() {
    getLast();
    return remove(size() - 1);
  }

  private List<E> requireElements() {
    List<E> elements = oneVersion();
    if (elements.isEmpty()) {
      throw new NoSuchElementException();
    }
    return elements;
  }

  /** Slots have no spare capacity, so this and {@link #trimToSize} have nothing to do. */
  public void ensureCapacity(int capacity) {}

  public void trimToSize() {}

  /** Returns a read-only list of the elements now. */
  final List<E> oneVersion() {
    return elementsOf(contents.read());
  }

  final List<E> elementsOf(Slots version) {
    int size = size(version);
    ReadAhead reader = new ReadAhead(contents, 1);
    return new AbstractList<E>() {
      @Override
      public E get(int index) {
        int slot = offset() + Objects.checkIndex(index, size);
        Places.sawKey(contents.handle().id(), slot, version, slot);
        return reader.get(version, slot);
      }

      @Override
      public int size() {
        return size;
      }
    };
  }
}
