package io.oneheap.runtime.sharing;

import java.util.IdentityHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts back what collections, their entries and caches keep beside the heap, when an atomic body
 * throws. The node undoes only slots.
 */
public final class Undoing {
  /** The innermost body's steps, by the object that each puts back. */
  private static final ThreadLocal<@Nullable IdentityHashMap<Object, Runnable>> STEPS =
      new ThreadLocal<>();

  private Undoing() {}

  /** Runs an atomic body, whose locks are held. */
  public static <T extends @Nullable Object> T around(Supplier<T> body) {
    IdentityHashMap<Object, Runnable> outer = STEPS.get();
    IdentityHashMap<Object, Runnable> steps = new IdentityHashMap<>(4);
    STEPS.set(steps);
    try {
      T result = body.get();
      if (outer != null) {
        steps.forEach(outer::putIfAbsent);
      }
      return result;
    } catch (Throwable e) {
      steps.values().forEach(Runnable::run);
      throw e;
    } finally {
      STEPS.set(outer);
    }
  }

  /** Notes a change to {@code owner}. Only a body's first has its undoing step made. */
  public static void before(Object owner, Supplier<Runnable> step) {
    NodeWideState.stopAnySpeculation();
    IdentityHashMap<Object, Runnable> steps =
        Shared.node().strand().isAtomic() ? STEPS.get() : null;
    if (steps != null && !steps.containsKey(owner)) {
      steps.put(owner, step.get());
    }
  }
}
