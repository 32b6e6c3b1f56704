package io.oneheap.runtime.sharing;

import io.oneheap.node.strand.UnsharedLocks;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Each thread's {@link UnsharedLocks}. Not for programs. */
public final class ThreadLocks {
  private ThreadLocks() {}

  public static UnsharedLocks current() {
    return UnsharedLocks.current();
  }

  /** Returns the function for an unshared concurrent map's {@code compute}, which locks its key. */
  public static <K, V> @Nullable BiFunction<K, V, V> underKeyLock(
      @Nullable BiFunction<K, V, V> function) {
    if (function == null) {
      return null;
    }
    return (key, value) -> {
      boolean[] cell = enterClass();
      try {
        return function.apply(key, value);
      } finally {
        if (cell != null) {
          cell[0] = false;
        }
      }
    };
  }

  /**
   * Begins a method that counts as locked, such as a static synchronized one. Returns a cell, as
   * the beginning of a call does.
   */
  public static boolean @Nullable [] enterClass() {
    return current().enteredClass();
  }
}
