package io.oneheap.runtime.sharing;

import io.oneheap.node.section.UnsharedLocks;
import io.oneheap.runtime.spi.Shareable;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Each thread's {@link UnsharedLocks}. Not for programs. */
public final class ThreadLocks {
  private ThreadLocks() {}

  public static UnsharedLocks current() {
    return UnsharedLocks.current();
  }

  /** Tells whether a pool of the JDK's, or a timer's thread, runs its tasks one at a time. */
  public static boolean hasOneThread(Object pool) {
    if (pool instanceof ThreadPoolExecutor executor) {
      // It grows past its core only once its queue is full.
      return executor.getMaximumPoolSize() == 1
          || (executor.getCorePoolSize() <= 1 && isUnbounded(executor.getQueue()));
    }
    return pool instanceof Thread;
  }

  /** A shared queue feeds the pools of other nodes too. */
  private static boolean isUnbounded(BlockingQueue<?> queue) {
    return !(queue instanceof Shareable shareable && shareable.oneheapHandle() != null)
        && queue.remainingCapacity() > Integer.MAX_VALUE / 2;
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
