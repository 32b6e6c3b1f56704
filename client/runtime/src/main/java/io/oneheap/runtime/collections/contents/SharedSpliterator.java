package io.oneheap.runtime.collections.contents;

import io.oneheap.runtime.calls.CallMoments;
import java.util.Comparator;
import java.util.Spliterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A spliterator over a shared collection. A stream that has one for its source runs in one moment.
 * Not for programs.
 */
public final class SharedSpliterator<E extends @Nullable Object> implements Spliterator<E> {
  private final Spliterator<E> source;
  private final int characteristics;

  public SharedSpliterator(Spliterator<E> source) {
    this(source, source.characteristics());
  }

  /** A stream asks for these when it is made, and that would bind a late source. */
  SharedSpliterator(Spliterator<E> source, int characteristics) {
    this.source = source;
    this.characteristics = characteristics;
  }

  /** Begins a stream's terminal operation, as {@link CallMoments} does a call. */
  public static boolean @Nullable [] enterStream(@Nullable Object source) {
    return source instanceof SharedSpliterator ? CallMoments.enterSharedCall() : null;
  }

  @Override
  public boolean tryAdvance(Consumer<? super E> action) {
    return source.tryAdvance(action);
  }

  /** A stream with no stages calls only this. */
  @Override
  public void forEachRemaining(Consumer<? super E> action) {
    CallMoments.run(() -> source.forEachRemaining(action));
  }

  @Override
  public @Nullable Spliterator<E> trySplit() {
    return source.trySplit();
  }

  @Override
  public long estimateSize() {
    return source.estimateSize();
  }

  @Override
  public int characteristics() {
    return characteristics;
  }

  @Override
  public @Nullable Comparator<? super E> getComparator() {
    return source.getComparator();
  }
}
