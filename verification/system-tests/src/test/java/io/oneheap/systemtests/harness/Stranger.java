package io.oneheap.systemtests.harness;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * A node's thread that sees no other thread's drafts. It is nobody's task, because it gets its work
 * from a plain list, and is woken with no synchronizer.
 */
public final class Stranger {
  private static final List<Runnable> WORK = Collections.synchronizedList(new ArrayList<>());
  private static final List<Thread> HIRED = new CopyOnWriteArrayList<>();

  private Stranger() {}

  /** Starts such a thread. Call it with no shared lock held. */
  public static void hire() {
    Thread thread = new Thread(Stranger::work);
    thread.setDaemon(true);
    HIRED.add(thread);
    thread.start();
  }

  public static <T> CompletableFuture<T> start(Callable<T> task) {
    CompletableFuture<T> result = start(WORK::add, task);
    HIRED.forEach(LockSupport::unpark);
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
    while (!Thread.currentThread().isInterrupted()) {
      Runnable next;
      synchronized (WORK) {
        next = WORK.isEmpty() ? null : WORK.remove(0);
      }
      if (next == null) {
        LockSupport.park();
      } else {
        next.run();
      }
    }
  }
}
