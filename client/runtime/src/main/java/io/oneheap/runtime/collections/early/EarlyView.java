package io.oneheap.runtime.collections.early;

import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.Shell;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Iterator;
import java.util.Set;
import java.util.Spliterator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A view of a plain map, which becomes the same view of its backing when the map is shared. */
class EarlyView<E> extends AbstractCollection<E> {
  final Collection<E> plain;
  final Shell shell;

  /** Asks for this view again. */
  private final Supplier<?> again;

  EarlyView(Collection<E> plain, Shell shell, Supplier<?> again) {
    this.plain = plain;
    this.shell = shell;
    this.again = again;
  }

  final boolean isPlain() {
    return shell.oneheapBacking() == null;
  }

  final Collection<E> now() {
    return isPlain() ? plain : Contents.cast(again.get());
  }

  final <T> T read(Function<Collection<E>, T> question) {
    Collection<E> asked = now();
    T answer = question.apply(asked);
    return asked != plain || isPlain() ? answer : question.apply(now());
  }

  @Override
  public Iterator<E> iterator() {
    return isPlain() ? Early.iterator(plain.iterator(), shell) : now().iterator();
  }

  @Override
  public Spliterator<E> spliterator() {
    return isPlain() ? new EarlySpliterator<>(plain.spliterator(), shell) : now().spliterator();
  }

  @Override
  public final int size() {
    return read(Collection::size);
  }

  @Override
  public final boolean contains(@Nullable Object element) {
    return read(now -> now.contains(element));
  }

  @Override
  public final boolean add(E element) {
    return now().add(element);
  }

  @Override
  public final boolean remove(@Nullable Object element) {
    return change(now -> now.remove(element));
  }

  @Override
  public final boolean removeAll(Collection<?> unwanted) {
    return change(now -> now.removeAll(unwanted));
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    return change(now -> now.removeIf(filter));
  }

  private boolean change(Predicate<Collection<E>> change) {
    Collection<E> now = now();
    boolean changed = change.test(now);
    if (now == plain) {
      Early.requirePlainAfterWrite(shell);
    }
    return changed;
  }

  @Override
  public final void clear() {
    change(
        now -> {
          now.clear();
          return true;
        });
  }

  /** As in the JDK, a map has just one view of its values. */
  @Override
  @SuppressWarnings("UndefinedEquals")
  public boolean equals(@Nullable Object other) {
    return other instanceof EarlyView<?> that && that.plain == plain;
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(plain);
  }

  /** Adds a set's equality. */
  static class OfSet<E> extends EarlyView<E> implements Set<E> {
    OfSet(Set<E> plain, Shell shell, Supplier<?> again) {
      super(plain, shell, again);
    }

    @Override
    @SuppressWarnings("UndefinedEquals")
    public final boolean equals(@Nullable Object other) {
      return other == this || read(now -> now.equals(other));
    }

    @Override
    public final int hashCode() {
      return read(Collection::hashCode);
    }
  }
}
