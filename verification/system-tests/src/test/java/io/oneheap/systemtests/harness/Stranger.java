package io.oneheap.systemtests.harness;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * A node's thread that sees no other thread's drafts. It is nobody's task, because it gets its work
 * from a plain list and a semaphore.
 */
public final class Stranger {
  private static final List<Runnable> WORK = Collections.synchronizedList(new ArrayList<>());
  private static final Semaphore READY = new Semaphore(0);

  private Stranger() {}

  /** Starts such a thread. Call it with no shared lock held. */
  public static void hire() {
    Thread thread = new Thread(Stranger::work);
    thread.setDaemon(true);
    thread.start();
  }

  public static <T> CompletableFuture<T> start(Callable<T> task) {
    CompletableFuture<T> result = start(WORK::add, task);
    READY.release();
    return result;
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
        READY.acquire();
        WORK.remove(0).run();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
