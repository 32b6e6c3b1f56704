package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks;
import io.oneheap.FrameworkHooks.Sequel;

/**
 * Has what the heap cannot undo follow the atomic body, or the executor's task, that the calling
 * thread may be in. Thread-safe.
 */
record BodyFate(FrameworkHooks hooks) {
  /** Runs {@code step} once the body is kept, or now if there is none. */
  void onceKept(Runnable step) {
    Sequel sequel =
        new Sequel() {
          @Override
          public void kept() {
            step.run();
          }
        };
    if (!hooks.follow(sequel)) {
      step.run();
    }
  }

  /** Runs {@code step} if the body is undone, to put back what this node keeps. */
  void ifUndone(Runnable step) {
    hooks.follow(
        new Sequel() {
          @Override
          public void undone() {
            step.run();
          }
        });
  }

  /**
   * Runs {@code opposite} if the body throws, while it is still in the body. That is how listeners
   * hear a change taken back: their own records come right, and the heap drops both their writes.
   */
  void ifThrown(Runnable opposite) {
    hooks.follow(
        new Sequel() {
          @Override
          public void throwing() {
            opposite.run();
          }
        });
  }
}
