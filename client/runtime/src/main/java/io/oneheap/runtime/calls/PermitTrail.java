package io.oneheap.runtime.calls;

import io.oneheap.runtime.jvm.WeakIdentityMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Each thread's latest acquire of each leased semaphore. The tasks, threads and queue items that it
 * hands over inherit those, so a worker's release is known for whose it is. Thread-safe. Not for
 * programs.
 */
public final class PermitTrail {
  private static final WeakIdentityMap<Map<Object, Object>> OF_TASKS =
      new WeakIdentityMap<>(gone -> {});

  /** No such map ever changes. */
  private static final ThreadLocal<Map<Object, Object>> CURRENT =
      ThreadLocal.withInitial(() -> of(Thread.currentThread()));

  private static volatile boolean inUse;

  private PermitTrail() {}

  public static @Nullable Object latest(Object semaphore) {
    return CURRENT.get().get(semaphore);
  }

  public static void latest(Object semaphore, @Nullable Object acquire) {
    if (!inUse) {
      inUse = true;
    }
    Map<Object, Object> next = new HashMap<>(CURRENT.get());
    next.compute(semaphore, (any, old) -> acquire);
    CURRENT.set(next);
  }

  static void handOver(Object task) {
    if (inUse && !CURRENT.get().isEmpty()) {
      OF_TASKS.put(task, CURRENT.get());
    } else if (inUse && OF_TASKS.get(task) != null) {
      OF_TASKS.remove(task);
    }
  }

  /** Precedes putting an item in a queue. One of a library's class is rather a connection. */
  static void put(Object item) {
    if (inUse && RequestContext.isJob(item)) {
      handOver(item);
    }
  }

  static void take(Object item) {
    if (inUse && !of(item).isEmpty()) {
      CURRENT.set(of(item));
    }
  }

  /** Precedes a pool's next task, which has nothing to do with the last. */
  static void beginInPool(Object task) {
    if (inUse) {
      CURRENT.set(of(task));
    }
  }

  /** Returns what to run in place of {@code end}, when the task ends. */
  static Runnable begin(Object task, Runnable end) {
    if (!inUse || of(task).isEmpty()) {
      return end;
    }
    Map<Object, Object> outer = CURRENT.get();
    CURRENT.set(of(task));
    return () -> {
      CURRENT.set(outer);
      end.run();
    };
  }

  private static Map<Object, Object> of(Object task) {
    Map<Object, Object> trail = OF_TASKS.get(task);
    return trail == null ? Map.of() : trail;
  }
}
