package io.oneheap.systemtests.tasks;

import io.oneheap.systemtests.tasks.Orderings.Signal;
import java.util.List;
import java.util.Vector;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;

/** A thread that reads once it is told. */
final class ToldReader {
  final FutureTask<Object> result;
  private final Thread thread;
  private final List<Boolean> told = new Vector<>();

  ToldReader(Signal signal, Callable<Object> read) {
    result =
        new FutureTask<>(
            () -> {
              awaitTrue(signal.isTold());
              told.add(true);
              return read.call();
            });
    thread = new Thread(result);
    thread.start();
  }

  /** Returns when the read is over, or is waiting. */
  void awaitItsRead() {
    awaitTrue(() -> !told.isEmpty() && thread.getState() != Thread.State.RUNNABLE);
  }

  static void awaitTrue(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Thread.yield();
    }
  }
}
