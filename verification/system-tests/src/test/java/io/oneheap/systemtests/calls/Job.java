package io.oneheap.systemtests.calls;

import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;

/** A thread, and what it returns. */
record Job<T>(Thread thread, FutureTask<T> result) {
  static <T> Job<T> start(Callable<T> work) {
    FutureTask<T> result = new FutureTask<>(work);
    Thread thread = new Thread(result);
    thread.start();
    return new Job<>(thread, result);
  }

  static Job<Boolean> run(Runnable work) {
    return start(
        () -> {
          work.run();
          return true;
        });
  }

  static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Thread.yield();
    }
  }

  T get() throws Exception {
    return result.get();
  }

  /** Waits until the thread queues for a lock in a method, or returns false if it ends first. */
  boolean queuesIn(String method) {
    await(() -> result.isDone() || isIn(method, ".sleepForLock"));
    return !result.isDone();
  }

  Job<T> awaitIn(String method) {
    await(() -> isIn(method));
    return this;
  }

  private boolean isIn(String... methods) {
    return Arrays.stream(methods).allMatch(Arrays.toString(thread.getStackTrace())::contains);
  }
}
