package io.oneheap.node.section;

import java.util.Timer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletableFuture.AsynchronousCompletionTask;
import java.util.concurrent.CountedCompleter;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.FutureTask;

/**
 * The tasks of one section that have yet to finish, and so may still save. A task with a future has
 * finished before anybody can see its outcome. Thread-safe, and calls none of the program's code.
 */
public final class UnfinishedTasks {
  /** How many runs each task, or each stage's future, is still due. Nothing runs once collected. */
  private final TaskTable<Integer> due = new TaskTable<>();

  /** {@code taker} is the task itself if it is only made, or the future that it will complete. */
  public synchronized void handedOver(Object taker, Object task) {
    if (task instanceof AsynchronousCompletionTask) {
      if (taker instanceof CompletableFuture) {
        due.merge(taker, 1, Integer::max);
      }
    } else if (task instanceof FutureTask || task instanceof Thread) {
      if (taker == task) {
        due.merge(task, 1, Integer::max);
      }
    } else if (task instanceof ForkJoinTask) {
      due.merge(task, 1, Integer::max);
    } else if (taker instanceof Executor || taker instanceof Timer) {
      due.merge(task, 1, Integer::sum);
    }
  }

  /** Counts a coroutine, which goes on through its suspensions until it has an outcome. */
  public synchronized void started(Object coroutine) {
    due.merge(coroutine, 1, Integer::max);
  }

  /** Returns whether the end of this task will be known. */
  public synchronized boolean counts(Object task) {
    return task instanceof AsynchronousCompletionTask || due.get(task) != null;
  }

  public synchronized void finished(Object task) {
    Integer runs = due.remove(task);
    if (runs != null && runs > 1) {
      due.merge(task, runs - 1, Integer::sum);
    }
  }

  synchronized boolean any() {
    return due.anyTask(task -> !hasEnded(task));
  }

  /** A stream that has failed returns while its other parts go on. */
  private static boolean hasEnded(Object task) {
    return (task instanceof Thread thread && !thread.isAlive())
        || (task instanceof ForkJoinTask<?> fork && fork.isDone())
        || (task instanceof CountedCompleter<?> part && part.getRoot().isCompletedNormally());
  }
}
