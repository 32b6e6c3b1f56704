package io.oneheap.systemtests.tasks;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.UnshareableException;
import io.oneheap.systemtests.tasks.Orderings.Signal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Vector;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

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

  /** Runs a program for each kind, side by side, and checks that its reader throws. */
  static <K> void assertEachReaderThrows(List<K> kinds, Function<K, Callable<Object>> program) {
    Map<K, FutureTask<Object>> runs = new LinkedHashMap<>();
    kinds.forEach(kind -> runs.put(kind, new FutureTask<>(program.apply(kind))));
    runs.values().forEach(run -> new Thread(run).start());
    runs.forEach(ToldReader::assertThrows);
  }

  static void assertThrows(Object kind, Future<?> read) {
    assertThatThrownBy(read::get, "%s", kind)
        .rootCause()
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll("Only a block's tasks see", "signal after the block");
  }

  static void awaitTrue(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Thread.yield();
    }
  }
}
