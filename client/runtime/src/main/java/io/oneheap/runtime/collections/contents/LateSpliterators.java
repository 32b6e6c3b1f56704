package io.oneheap.runtime.collections.contents;

import java.util.Collection;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Spliterators that pick their version at first use, as the JDK's bind to their source then. */
public final class LateSpliterators {
  private LateSpliterators() {}

  /** The size and the elements come from the one version that {@code version} then supplies. */
  public static <E extends @Nullable Object> Spliterator<E> sized(
      Supplier<? extends Collection<E>> version, int characteristics) {
    boolean isConcurrent = (characteristics & Spliterator.CONCURRENT) != 0;
    return of(
        () -> Spliterators.spliterator(version.get(), characteristics),
        isConcurrent
            ? characteristics
            : characteristics | Spliterator.SIZED | Spliterator.SUBSIZED);
  }

  public static <E extends @Nullable Object> Spliterator<E> of(
      Supplier<Spliterator<E>> source, int characteristics) {
    return new SharedSpliterator<>(
        StreamSupport.stream(source, characteristics, false).spliterator(), characteristics);
  }
}
