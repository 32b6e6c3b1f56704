package io.oneheap.systemtests.tasks;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/** A thread that inherits nothing, because it takes its work from a queue of its own. */
final class Stranger {
  private static final BlockingQueue<Runnable> WORK = new LinkedBlockingQueue<>();

  private Stranger() {}

  /** Call it once, with no lock held. */
  static void hire() {
    Thread thread = new Thread(Stranger::work);
    thread.setDaemon(true);
    thread.start();
  }

  static <T> CompletableFuture<T> start(Supplier<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    WORK.add(() -> result.complete(task.get()));
    return result;
  }

  private static void work() {
    try {
      while (true) {
        WORK.take().run();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
