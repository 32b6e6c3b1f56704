package io.oneheap.node.api;

import io.oneheap.node.section.Reader.Loan;
import io.oneheap.node.section.Strand;
import io.oneheap.node.section.TaskTable;
import io.oneheap.node.section.UnsharedLocks;
import java.util.concurrent.CompletableFuture.AsynchronousCompletionTask;
import java.util.concurrent.CountedCompleter;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lends a thread's unshared locks to its tasks, and brings their reads back to whoever waits for
 * them. Thread-safe.
 */
public final class Loans {
  private record Offer(Loan loan, @Nullable BooleanSupplier poolHasEnded) {}

  private final TaskTable<Offer> toTasks = new TaskTable<>();
  private final ThreadLocal<Strand> current;
  private volatile boolean hasLent;

  Loans(ThreadLocal<Strand> current) {
    this.current = current;
  }

  /** Follows handing a task, or a queue's item, to {@code taker}. */
  void handOver(Object taker, Object task) {
    if (task instanceof Runnable || task instanceof ForkJoinTask) {
      Loan loan = current.get().reads.early.lend();
      if (loan != null) {
        hasLent = true;
        toTasks.merge(task, new Offer(loan, endOfPool(taker)), (earlier, later) -> later);
      }
    } else {
      tell(task);
    }
  }

  /** A subclass's method could do anything, and this is asked under the node's mutex. */
  private static @Nullable BooleanSupplier endOfPool(Object taker) {
    return taker.getClass() == ThreadPoolExecutor.class
        ? ((ThreadPoolExecutor) taker)::isTerminated
        : null;
  }

  /** Precedes completing a future, or another signal. */
  public void tell(Object synchronizer) {
    if (hasLent) {
      UnsharedLocks.current().tell(synchronizer);
    }
  }

  /** Follows a look at a future, or a wait for another signal. */
  public void hear(Object synchronizer) {
    if (hasLent) {
      UnsharedLocks.current().hear(synchronizer);
    }
  }

  /** Returns whether the current thread has borrowed locks for a task, and must give them back. */
  boolean begin(Object task) {
    Offer offer = toTasks.remove(task);
    if (offer == null) {
      return false;
    }
    BooleanSupplier hasEnded = offer.poolHasEnded;
    if (task == Thread.currentThread() && task instanceof Thread thread) {
      hasEnded = () -> !thread.isAlive();
    } else if (task instanceof CountedCompleter<?> part) {
      hasEnded = part.getRoot()::isDone;
    } else if (task instanceof ForkJoinTask<?> fork
        && !(task instanceof AsynchronousCompletionTask)) {
      hasEnded = fork::isDone;
    }
    UnsharedLocks locks = UnsharedLocks.current();
    boolean borrowed = locks.borrow(offer.loan, hasEnded);
    if (!borrowed && !(task instanceof Thread)) { // A pool's thread has nothing of its starter's.
      locks.takeUp(offer.loan);
    }
    return borrowed;
  }
}
