package io.oneheap.runtime.sharing;

import io.oneheap.FrameworkHooks.Results;
import io.oneheap.node.api.Tasks;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Tells the store of web sessions of the calls of these names on Spring's {@code DeferredResult},
 * and of the futures and queues that may lead to one. Thread-safe. Not for programs.
 */
public final class DeferredResults {
  private static final List<Results> LISTENERS = new CopyOnWriteArrayList<>();

  private DeferredResults() {}

  /** Returns what removes the listener again. */
  public static Runnable listen(Results listener) {
    LISTENERS.add(listener);
    return () -> LISTENERS.remove(listener);
  }

  public static void setResultInternal(Object deferred) {
    LISTENERS.forEach(listener -> listener.setting(deferred));
  }

  public static void completing(Object future) {
    if (!LISTENERS.isEmpty()) {
      LISTENERS.forEach(listener -> listener.completing(future));
    }
  }

  public static void staging(Object future) {
    if (!LISTENERS.isEmpty()) {
      LISTENERS.forEach(listener -> listener.staging(future));
    }
  }

  public static void putting(Object queue, Object item) {
    if (isNews(item)) {
      LISTENERS.forEach(listener -> listener.putting(queue, item));
    }
  }

  public static void polling(Object queue) {
    LISTENERS.forEach(listener -> listener.polling(queue));
  }

  public static void taken(Object queue, Object item) {
    if (isNews(item)) {
      LISTENERS.forEach(listener -> listener.taken(queue, item));
    }
  }

  /** An item of a library's class is rather a pooled connection, or a line for the log. */
  private static boolean isNews(Object item) {
    Class<?> type = item.getClass();
    return !LISTENERS.isEmpty()
        && !Tasks.isWork(item)
        && (Shared.isSlotValue(item)
            || item instanceof Collection
            || item instanceof Map
            || type.getPackageName().equals("java.util")
            || QuietCode.isNamed(type));
  }

  public static void setResultHandler(Object deferred) {
    LISTENERS.forEach(listener -> listener.awaiting(deferred));
  }
}
