package io.oneheap.runtime.executor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.CollectedException;
import io.oneheap.UnshareableException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.collections.contents.Sequels;
import io.oneheap.runtime.executor.TaskLocks.Candidate;
import io.oneheap.runtime.sharing.DroppedFrames;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.shipping.AtomicBodies;
import io.oneheap.runtime.stored.DueRun;
import io.oneheap.runtime.stored.Job;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try at a run, on a worker's thread. The batch that saves the task's writes also moves its job
 * on, under the job's monitor, and only if the job still awaits that run. So a run takes effect
 * once, however many nodes try it.
 *
 * <p>A program may cancel while it holds a lock that the task needs, or before it takes one. So the
 * task runs under the job's guard, its <i>run lock</i>, and takes the monitor last. If that takes
 * long, it is undone and tried again. A run that is shipped to the holder of a hot lock has no
 * effect outside the heap and never waits, so it needs only the monitor.
 */
final class Attempt {
  /** The run has taken effect, or never will. */
  static final long OVER = -1;

  /** Another node must make the run. */
  static final long LEAVE = -2;

  /** The run was not shipped. */
  private static final long IN_PLACE = -3;

  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(100);
  private static final long LAST_PATIENCE_NANOS = SECONDS.toNanos(1);
  private static final int KEPT_SECONDS = 1;
  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(10);
  private static final int MOST_DOUBLINGS = 8;

  /** How often a run is repeated for what may be {@link Blame#CHANCE}. */
  private static final int MOST_MISHAPS = 12;

  final Run run;

  /** Whether another node has made the run. Only the worker's thread uses it. */
  boolean isShipped;

  private final Node node = Shared.node();
  private final Job<?> job;
  private final Consumer<Job<?>> filing;
  private final Failures failures;
  private final long startNanos = System.nanoTime();
  private int lostStarts;
  private volatile boolean isInTask;
  private volatile boolean isAbandoned;

  /** Undoes the body of {@code atomically}. */
  private static final class Undo extends RuntimeException {
    private static final long serialVersionUID = 1;

    Undo(@Nullable Throwable thrownByTask) {
      super(null, thrownByTask, false, false);
    }
  }

  Attempt(Run run, Consumer<Job<?>> filing, Failures failures) {
    this.run = run;
    this.filing = filing;
    this.failures = failures;
    job = run.job;
  }

  static void requestRunLock(Job<?> job) {
    Shared.node().request(Shared.node().guardOf(job.handle()), Mode.WRITE);
  }

  /** Tells whether the task is running, for long enough to be worth an interrupt. */
  boolean isSlow() {
    return isInTask && System.nanoTime() - startNanos > PATIENCE_NANOS;
  }

  /** Precedes an interrupt, so that what the task then throws is not its failure. */
  boolean abandon() {
    boolean isFirst = !isAbandoned;
    isAbandoned = true;
    return isFirst;
  }

  /** Returns how long to wait before the next try, or {@link #OVER} or {@link #LEAVE}. */
  long make() {
    try {
      Strand strand = node.strand();
      Handle runLock = node.guardOf(job.handle());
      if (failures.hasJustLeft(run)) {
        return LEAVE;
      }
      // An own page's run may not be saved yet. For any other, no lock need come here.
      long shipped = run.sheet.isOwn ? IN_PLACE : ship(runLock);
      if (shipped != IN_PLACE) {
        return shipped;
      } else if (!node.lookUps.acquireUnlessSlow(
          strand, job.handle(), Mode.WRITE, PATIENCE_NANOS)) {
        return PATIENCE_NANOS;
      } else if (!isAwaitedOnceSaved(strand)) {
        return OVER;
      } else if (!node.acquireUnlessUsed(strand, runLock, Mode.WRITE)) {
        return LAST_PATIENCE_NANOS; // It is running elsewhere.
      }
      node.releaseUnchanged(strand, runLock);
      shipped = run.sheet.isOwn ? ship(runLock) : IN_PLACE;
      return shipped != IN_PLACE ? shipped : perform(job.task(), runLock);
    } catch (CollectedException e) {
      return OVER; // Other nodes finished its page while this one was away.
    } catch (UnshareableException e) {
      run.isUnreadable = true;
      failures.cannotRunHere(e);
      return LEAVE;
    } catch (RuntimeException | Error e) {
      failures.whileDispatching(e);
      return pause(run.faults++);
    }
  }

  /** Leaves the job's monitor, which waits for any batch that has filed or cancelled it. */
  private boolean isAwaitedOnceSaved(Strand strand) {
    try {
      lostStarts = LostStarts.of(run);
      return job.awaitsRun(run.dueNanos);
    } finally {
      node.release(strand, job.handle());
    }
  }

  private long perform(@Nullable Object task, Handle runLock) {
    if (lostStarts >= LostStarts.MOST) {
      return saveFailure(task, LostStarts.failure(), runLock);
    }
    TaskLocks locks = task != null && isShippable() ? TaskLocks.of(task) : null;
    if (task != null && locks != null && locks.awaitsScout(task)) {
      return FIRST_PAUSE_NANOS;
    }
    try {
      return LostStarts.around(run, lostStarts, PATIENCE_NANOS, () -> start(task, runLock));
    } finally {
      if (locks != null) {
        locks.endScouting();
      }
    }
  }

  private long start(@Nullable Object task, Handle runLock) {
    try {
      List<Candidate> candidates = candidatesFor(task);
      node.lookUps.reserving.tryRun(
          node.strand(),
          run.busyValues,
          () -> atomically(runLock, () -> callAndEnd(task, candidates)));
      return OVER;
    } catch (Undo undo) {
      return failed(task, undo.getCause(), runLock);
    } catch (RuntimeException | Error e) {
      return failed(task, e, runLock);
    }
  }

  private boolean isShippable() {
    return !job.isCallable() && !job.isPeriodic();
  }

  private long failed(@Nullable Object task, @Nullable Throwable failure, Handle runLock) {
    if (failure == null || isAbandoned) {
      return 0; // The next try finds out whether it was cancelled.
    }
    Blame blame = Blame.of(failure);
    if (blame == Blame.FAULT || (blame == Blame.CHANCE && run.mishaps < MOST_MISHAPS)) {
      failures.repeats(task, failure.toString());
      return pause(blame == Blame.FAULT ? run.faults++ : run.mishaps++);
    } else if (failures.leave(run, task, failure)) {
      return LEAVE;
    } else if (job.isPeriodic() && Failures.isRefusal(failure)) {
      return skip(task, failure, runLock);
    }
    return saveFailure(task, failure, runLock);
  }

  /** A refusal depends on what other threads do, so the next period's run may be saved. */
  private long skip(@Nullable Object task, Throwable refusal, Handle runLock) {
    try {
      atomically(runLock, () -> endWith(null));
    } catch (Undo cancelledOrBusy) {
      return 0;
    }
    failures.skips(task, refusal);
    return OVER;
  }

  /** Offers the run to the holder of a lock that the task takes. */
  private long ship(Handle runLock) {
    if (!(job.task() instanceof Runnable task) || !isShippable()) {
      return IN_PLACE;
    }
    Handle lock;
    try {
      lock = TaskLocks.of(task).likeliestFor(task);
    } catch (UnshareableException unreadable) {
      return IN_PLACE; // The task may not need that object.
    }
    try {
      isShipped =
          lock != null
              && AtomicBodies.offerTask(
                  lock, new DueRun(job, run.dueNanos, task), job, task.getClass());
      return isShipped ? OVER : IN_PLACE;
    } catch (Exception e) {
      return failed(task, e, runLock);
    }
  }

  private static List<Candidate> candidatesFor(@Nullable Object task) {
    try {
      return task == null ? List.of() : TaskLocks.of(task).candidatesFor(task);
    } catch (UnshareableException unreadable) {
      return List.of();
    }
  }

  private void callAndEnd(@Nullable Object task, List<Candidate> candidates) {
    if (task == null || !job.awaitsRun(run.dueNanos)) {
      throw new Undo(null);
    }
    long calledNanos = TaskLocks.workNanos(candidates);
    Object result = call(task);
    TaskLocks.of(task)
        .ran(node.strand(), candidates, TaskLocks.workNanos(candidates) - calledNanos);
    // A task that has cancelled itself has the monitor, and its writes stand.
    if (!node.blocks.hasDraftOf(node.strand(), job.handle()) || job.awaitsRun(run.dueNanos)) {
      endWith(result);
    }
  }

  private void endWith(@Nullable Object result) {
    end(
        () -> {
          job.returned(result);
          if (job.isPeriodic()) {
            filing.accept(job);
          }
        });
  }

  private @Nullable Object call(Object task) {
    isInTask = true;
    try {
      if (job.isCallable()) {
        return ((Callable<?>) task).call();
      }
      ((Runnable) task).run();
      return null;
    } catch (Throwable e) {
      throw new Undo(e);
    } finally {
      isInTask = false;
    }
  }

  private long saveFailure(@Nullable Object task, Throwable failure, Handle runLock) {
    try {
      store(failure, runLock);
    } catch (Undo cancelledOrBusy) {
      return 0;
    }
    failures.ofTask(task, failure);
    return OVER;
  }

  /** An exception may be too large to save, or throw when it is asked for its text. */
  private void store(Throwable failure, Handle runLock) {
    try {
      atomically(runLock, () -> end(() -> Failures.store(failure, job)));
    } catch (RuntimeException | StackOverflowError e) {
      if (e instanceof Undo || Blame.of(e) == Blame.FAULT) {
        throw e;
      }
      String text =
          "The task threw a %s, which could not be saved: %s"
              .formatted(failure.getClass().getName(), e);
      atomically(runLock, () -> end(() -> job.threw(new RuntimeException(text))));
    }
  }

  private void end(Runnable change) {
    Strand strand = node.strand();
    if (!node.lookUps.acquireUnlessKept(strand, job.handle(), Mode.WRITE, KEPT_SECONDS)) {
      failures.repeats(job.task(), "Another thread kept its future locked.");
      throw new Undo(null);
    }
    try {
      if (!job.awaitsRun(run.dueNanos)) {
        throw new Undo(null);
      }
      change.run();
    } finally {
      node.release(strand, job.handle());
    }
  }

  private void atomically(Handle runLock, Runnable body) {
    DroppedFrames.watch(
        () ->
            Sequels.around(
                () -> {
                  body.run();
                  return true;
                },
                undoable -> node.blocks.atomically(node.strand(), List.of(runLock), undoable)));
  }

  private static long pause(int earlierTries) {
    return FIRST_PAUSE_NANOS << Math.min(earlierTries, MOST_DOUBLINGS);
  }
}
