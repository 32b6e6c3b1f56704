package io.oneheap.systemtests.harness;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * A node's thread that sees no other thread's drafts. It is nobody's task, because it takes its
 * work from a queue of its own.
 */
public final class Stranger {
  private static final BlockingQueue<Runnable> WORK = new LinkedBlockingQueue<>();

  private Stranger() {}

  /** Starts such a thread. Call it with no shared lock held. */
  public static void hire() {
    Thread thread = new Thread(Stranger::work);
    thread.setDaemon(true);
    thread.start();
  }

  public static <T> CompletableFuture<T> start(Callable<T> task) {
    return start(WORK::add, task);
  }

  /** Starts a task on any executor. The future is never a task itself, so it hands nothing over. */
  public static <T> CompletableFuture<T> start(Executor executor, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            result.complete(task.call());
          } catch (Throwable e) {
            result.completeExceptionally(e);
          }
        });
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
