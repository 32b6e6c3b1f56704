package io.oneheap.runtime.collections.early;

import io.oneheap.runtime.collections.contents.Shell;
import java.util.Comparator;
import java.util.Spliterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A plain collection's spliterator, which throws rather than ends early once it is shared. */
record EarlySpliterator<E>(Spliterator<E> plain, Shell shell) implements Spliterator<E> {
  @Override
  public boolean tryAdvance(Consumer<? super E> action) {
    Early.requirePlain(shell);
    boolean advanced = plain.tryAdvance(action);
    Early.requirePlain(shell);
    return advanced;
  }

  @Override
  public void forEachRemaining(Consumer<? super E> action) {
    Early.requirePlain(shell);
    plain.forEachRemaining(action);
    Early.requirePlain(shell);
  }

  @Override
  public @Nullable Spliterator<E> trySplit() {
    Spliterator<E> prefix = plain.trySplit();
    return prefix == null ? null : new EarlySpliterator<>(prefix, shell);
  }

  @Override
  public long estimateSize() {
    Early.requirePlain(shell);
    return plain.estimateSize();
  }

  @Override
  public int characteristics() {
    return plain.characteristics();
  }

  @Override
  public Comparator<? super E> getComparator() {
    return plain.getComparator();
  }
}
