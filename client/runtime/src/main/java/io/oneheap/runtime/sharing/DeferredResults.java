package io.oneheap.runtime.sharing;

import io.oneheap.FrameworkHooks.Results;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Tells the store of web sessions of the calls of these names on Spring's {@code DeferredResult},
 * and of the futures that may lead to one. Thread-safe. Not for programs.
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

  public static void setResultHandler(Object deferred) {
    LISTENERS.forEach(listener -> listener.awaiting(deferred));
  }
}
