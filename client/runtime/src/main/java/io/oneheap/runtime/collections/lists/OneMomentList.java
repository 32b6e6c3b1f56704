package io.oneheap.runtime.collections.lists;

import io.oneheap.runtime.calls.CallMoments;
import java.util.AbstractList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A list that looks into its elements in one moment. A sublist has no shell to see to that. */
public abstract class OneMomentList<E extends @Nullable Object> extends AbstractList<E> {
  @Override
  public void forEach(Consumer<? super E> action) {
    CallMoments.run(() -> super.forEach(action));
  }

  @Override
  public boolean contains(@Nullable Object element) {
    return CallMoments.call(() -> super.contains(element));
  }

  @Override
  public int indexOf(@Nullable Object element) {
    return CallMoments.call(() -> super.indexOf(element));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return CallMoments.call(() -> super.equals(other));
  }

  @Override
  public int hashCode() {
    return CallMoments.call(() -> super.hashCode());
  }

  @Override
  public String toString() {
    return CallMoments.call(() -> super.toString());
  }
}
