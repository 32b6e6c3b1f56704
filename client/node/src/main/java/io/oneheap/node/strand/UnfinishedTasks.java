package io.oneheap.node.strand;

import java.util.IdentityHashMap;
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
  private static final int MAX_TASKS = 1 << 16;

  /** How many runs each task, or each stage's future, is still due. */
  private final IdentityHashMap<Object, Integer> due = new IdentityHashMap<>(4);

  private boolean hasLostCount;

  /** {@code taker} is the task itself if it is only made, or the future that it will complete. */
  public synchronized void handedOver(Object taker, Object task) {
    if (task instanceof AsynchronousCompletionTask) {
      if (taker instanceof CompletableFuture) {
        due.put(taker, 1);
      }
    } else if (task instanceof FutureTask || task instanceof Thread) {
      if (taker == task) {
        due.put(task, 1);
      }
    } else if (task instanceof ForkJoinTask) {
      due.put(task, 1);
    } else if (taker instanceof Executor || taker instanceof Timer) {
      due.merge(task, 1, Integer::sum);
    }
    if (due.size() >= MAX_TASKS) {
      due.keySet().removeIf(UnfinishedTasks::hasEnded);
      if (due.size() >= MAX_TASKS / 2) {
        hasLostCount = true;
        due.clear();
      }
    }
  }

  public synchronized void finished(Object task) {
    due.computeIfPresent(task, (same, runs) -> runs == 1 ? null : runs - 1);
  }

  synchronized boolean any() {
    due.keySet().removeIf(UnfinishedTasks::hasEnded);
    return hasLostCount || !due.isEmpty();
  }

  /** A stream that has failed returns while its other parts go on. */
  private static boolean hasEnded(Object task) {
    return (task instanceof Thread thread && !thread.isAlive())
        || (task instanceof ForkJoinTask<?> fork && fork.isDone())
        || (task instanceof CountedCompleter<?> part && part.getRoot().isCompletedNormally());
  }
}
