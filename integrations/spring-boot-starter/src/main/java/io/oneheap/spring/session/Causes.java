package io.oneheap.spring.session;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks through the exceptions in which frameworks wrap a failure. */
final class Causes {
  /** A chain of causes may be a circle. */
  private static final int MOST = 32;

  private Causes() {}

  /** Returns the failure, and then its causes. */
  static Stream<Throwable> of(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).limit(MOST);
  }

  static <T extends Throwable> @Nullable T first(Throwable failure, Class<T> type) {
    return of(failure).filter(type::isInstance).map(type::cast).findFirst().orElse(null);
  }
}
