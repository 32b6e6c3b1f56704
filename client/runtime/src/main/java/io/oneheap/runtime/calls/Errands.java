package io.oneheap.runtime.calls;

import io.oneheap.runtime.jvm.WeakIdentityMap;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;

/**
 * What each thread works for, such as a web request. The tasks and threads that it starts inherit
 * that. Thread-safe. Not for programs.
 */
public final class Errands {
  private static final WeakIdentityMap<Object> OF_TASKS = new WeakIdentityMap<>(gone -> {});
  private static final ThreadLocal<@Nullable Object> CURRENT =
      ThreadLocal.<@Nullable Object>withInitial(() -> OF_TASKS.get(Thread.currentThread()));

  private static volatile boolean inUse;

  private Errands() {}

  public static @Nullable Object current() {
    return inUse ? CURRENT.get() : null;
  }

  /** Returns the errand that the thread had. */
  public static @Nullable Object swap(@Nullable Object errand) {
    if (errand != null && !inUse) {
      inUse = true;
    }
    Object outer = current();
    if (inUse) {
      CURRENT.set(errand);
    }
    return outer;
  }

  static void handOver(Object task) {
    if (inUse && (task instanceof Runnable || task instanceof ForkJoinTask)) {
      Object errand = CURRENT.get();
      OF_TASKS.remove(task);
      if (errand != null) {
        OF_TASKS.putIfAbsent(task, errand);
      }
    }
  }

  /** Returns what to run in place of {@code end}, when the task ends. */
  static Runnable begin(Object task, Runnable end) {
    Object errand = of(task);
    if (errand == null) {
      return end;
    }
    Object outer = swap(errand);
    return () -> {
      swap(outer);
      end.run();
    };
  }

  static @Nullable Object of(Object task) {
    return OF_TASKS.get(task);
  }
}
