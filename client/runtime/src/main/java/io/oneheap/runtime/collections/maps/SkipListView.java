package io.oneheap.runtime.collections.maps;

import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.LateSpliterators;
import io.oneheap.runtime.collections.contents.ManySaves;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Iterator;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A {@link LockingSortedMap}'s keys, values or entries. Each call on it reads one version. */
public abstract class SkipListView<E> extends AbstractCollection<E> {
  /** Returns this view of {@link LockingSortedMap#forOneCall}. */
  abstract SkipListView<E> forOneCall();

  /** Returns the elements of one version, with the JDK's ways to walk them. */
  private Collection<E> walked() {
    Collection<E> version = forOneCall();
    return new AbstractCollection<>() {
      @Override
      public Iterator<E> iterator() {
        return version.iterator();
      }

      @Override
      public int size() {
        return version.size();
      }
    };
  }

  @Override
  public boolean contains(@Nullable Object sought) {
    return CallMoments.call(() -> walked().contains(sought));
  }

  @Override
  public boolean containsAll(Collection<?> sought) {
    return CallMoments.call(() -> sought.stream().allMatch(forOneCall()::contains));
  }

  @Override
  public Object[] toArray() {
    return walked().toArray();
  }

  @Override
  public <T extends @Nullable Object> T[] toArray(T[] target) {
    return walked().toArray(target);
  }

  @Override
  public void forEach(Consumer<? super E> action) {
    CallMoments.run(() -> walked().forEach(action));
  }

  @Override
  public String toString() {
    return CallMoments.call(() -> walked().toString());
  }

  @Override
  public Spliterator<E> spliterator() {
    int always = Spliterator.ORDERED | Spliterator.NONNULL | Spliterator.CONCURRENT;
    int traits = this instanceof Set ? always | Spliterator.DISTINCT : always;
    return LateSpliterators.of(
        () -> Spliterators.spliteratorUnknownSize(forOneCall().iterator(), traits), traits);
  }

  @Override
  public boolean removeIf(Predicate<? super E> filter) {
    return ManySaves.call(() -> super.removeIf(filter));
  }

  @Override
  public boolean removeAll(Collection<?> unwanted) {
    return ManySaves.call(() -> super.removeAll(unwanted));
  }

  @Override
  public boolean retainAll(Collection<?> wanted) {
    return ManySaves.call(() -> super.retainAll(wanted));
  }

  /** The keys or the entries. */
  public abstract static class Distinct<E> extends SkipListView<E> implements Set<E> {
    /** As in the JDK, the smaller of the two is walked. */
    @Override
    public boolean removeAll(Collection<?> unwanted) {
      return size() > unwanted.size() ? removeEach(unwanted) : super.removeAll(unwanted);
    }

    /** Removes these in one batch. */
    abstract boolean removeEach(Collection<?> unwanted);

    /** Either set may have an order that differs from {@code equals}, so each is asked. */
    @Override
    public boolean equals(@Nullable Object other) {
      try {
        return other == this
            || (this instanceof Backing backing && backing.isBackingOf(other))
            || (other instanceof Set<?> set && CallMoments.call(() -> hasElementsOf(set)));
      } catch (ClassCastException | NullPointerException cannotBeHere) {
        return false;
      }
    }

    private boolean hasElementsOf(Set<?> set) {
      Collection<E> version = forOneCall();
      return version.containsAll(set) && set.containsAll(version);
    }

    @Override
    public int hashCode() {
      return stream().mapToInt(Object::hashCode).sum();
    }
  }
}
