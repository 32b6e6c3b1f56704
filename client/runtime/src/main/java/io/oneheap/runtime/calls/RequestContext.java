package io.oneheap.runtime.calls;

import io.oneheap.FrameworkHooks.Errand;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;

/**
 * What each thread works for, such as a web request. The tasks and threads that it starts inherit
 * that. Thread-safe. Not for programs.
 */
public final class RequestContext {
  private static final WeakIdentityMap<Object> OF_TASKS = new WeakIdentityMap<>(gone -> {});
  private static final ThreadLocal<@Nullable Object> CURRENT =
      ThreadLocal.<@Nullable Object>withInitial(() -> OF_TASKS.get(Thread.currentThread()));

  /** That of the last item which the thread took from a queue, as a program's own worker does. */
  private static final ThreadLocal<@Nullable Object> TAKEN = new ThreadLocal<>();

  private static volatile boolean inUse;

  private RequestContext() {}

  public static @Nullable Object current() {
    if (!inUse) {
      return null;
    }
    Object own = CURRENT.get();
    return own != null ? own : TAKEN.get();
  }

  /** Returns the errand that the thread had. */
  public static @Nullable Object swap(@Nullable Object errand) {
    if (errand != null && !inUse) {
      inUse = true;
    }
    Object outer = inUse ? CURRENT.get() : null;
    if (inUse) {
      CURRENT.set(errand);
    }
    return outer;
  }

  static void handOver(Object task) {
    if (inUse && (task instanceof Runnable || task instanceof ForkJoinTask)) {
      passOn(task);
    }
  }

  static void put(Object item) {
    if (inUse && isJob(item)) {
      passOn(item);
    }
  }

  static void take(Object item) {
    if (inUse && item instanceof Runnable) {
      TAKEN.set(of(item));
    } else if (inUse && isJob(item)) {
      TAKEN.set(of(item));
      OF_TASKS.remove(item); // The errand may refer to it.
    }
  }

  /** An item of a library's class is rather a pooled connection, or a line for the log. */
  static boolean isJob(Object item) {
    return !(item instanceof Runnable) && Installation.get().packages().contain(item.getClass());
  }

  private static void passOn(Object task) {
    Object errand = current();
    OF_TASKS.remove(task);
    if (errand != null) {
      OF_TASKS.putIfAbsent(task, errand instanceof Errand it ? it.forTask() : errand);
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
