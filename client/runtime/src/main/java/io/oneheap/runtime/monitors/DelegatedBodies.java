package io.oneheap.runtime.monitors;

import io.oneheap.runtime.spi.ExecutorThread;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a delegated method take the lock of a service's name. It does so on its caller's thread and
 * strand, as a plain synchronized method would, so leaving that lock saves its writes. Not for
 * programs.
 */
public final class DelegatedBodies {
  private static volatile Supplier<@Nullable Runnable> suspending = () -> null;

  private DelegatedBodies() {}

  /** Takes what suspends the thread's call in place, and returns what resumes that. */
  public static void connect(Supplier<@Nullable Runnable> suspend) {
    suspending = suspend;
  }

  /**
   * Precedes taking such a lock. A call that this node is serving goes back to its caller. Returns
   * what to run after the release, or null if the thread is in no delegated method.
   */
  static @Nullable Runnable beforeName() {
    ExecutorThread.Guarded served = ExecutorThread.guarded();
    if (served != null) {
      throw served.trap("needs the lock of a service");
    }
    return suspending.get();
  }
}
