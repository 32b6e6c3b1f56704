package io.oneheap.runtime.executor;

import static java.lang.System.Logger.Level.WARNING;

import io.oneheap.BatchRefusedException;
import io.oneheap.UnshareableException;
import io.oneheap.runtime.coordination.Stopping;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.stored.Job;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Remembers, stores and logs what goes wrong in one executor. Thread-safe. */
final class Failures {
  private static final System.Logger LOG = System.getLogger(Failures.class.getName());

  /** Causes can form a ring. */
  private static final int MOST_CAUSES = 16;

  private static final long QUIET_NANOS = 60_000_000_000L;

  private final String executor;
  private final ExecutorBacklog backlog;
  private final Leftovers leftovers = new Leftovers(System::nanoTime);
  private final WeakIdentityMap<Boolean> scheduledHere = new WeakIdentityMap<>(gone -> {});
  private long warnedNanos = System.nanoTime() - QUIET_NANOS;

  Failures(ExecutorBacklog backlog) {
    this.backlog = backlog;
    executor = "executor \"" + backlog.executor() + "\"";
  }

  void scheduledHere(Job<?> job) {
    scheduledHere.put(job, true);
  }

  /** Tells whether this node has just left the run to others. */
  boolean hasJustLeft(Run run) {
    return leftovers.isResting(run.key());
  }

  /** Leaves a run to other nodes, and returns true, if its failure may be this node's alone. */
  boolean leave(Run run, @Nullable Object task, Throwable failure) {
    Blame blame = Blame.of(failure);
    boolean isStopping = Stopping.hasBegun();
    // The node that scheduled a task has the code that it was meant for.
    boolean isOtherVersion =
        blame == Blame.UNREADABLE_DATA
            || (blame == Blame.MISSING_CODE && scheduledHere.get(run.job) == null);
    if (!(isStopping || isOtherVersion) || (!leftovers.leave(run.key()) && !isStopping)) {
      return false;
    } else if (isStopping) {
      Stopping.leave(run.job.handle().id(), failure);
    }
    String why =
        isStopping
            ? " threw while this node was stopping"
            : " needs another version of the program";
    LOG.log(WARNING, describe(task) + why + ". This node leaves it to others.", failure);
    return true;
  }

  static List<Throwable> causes(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MOST_CAUSES)
        .toList();
  }

  static boolean isRefusal(Throwable failure) {
    return causes(failure).stream().anyMatch(BatchRefusedException.class::isInstance);
  }

  /** An exception that cannot be shared is stored as its text, trace and causes. */
  static void store(Throwable failure, Job<?> job) {
    try {
      job.threw(failure);
    } catch (UnshareableException e) {
      List<Throwable> causes = causes(failure);
      Throwable copy = null;
      for (int i = causes.size() - 1; i >= 0; i--) {
        copy = new RuntimeException(causes.get(i).toString(), copy);
        copy.setStackTrace(causes.get(i).getStackTrace());
      }
      job.threw(Objects.requireNonNull(copy));
    }
  }

  /** Logs it, since the node that had the future may be long gone. */
  void ofTask(@Nullable Object task, Throwable failure) {
    backlog.noteFailure(task, failure);
    LOG.log(WARNING, describe(task) + " threw, and will not run again.", failure);
  }

  void saveForOperator() {
    backlog.saveFailures();
  }

  void skips(@Nullable Object task, Throwable refusal) {
    LOG.log(WARNING, describe(task) + " was refused too often, and skips this period.", refusal);
  }

  void repeats(@Nullable Object task, String why) {
    LOG.log(WARNING, describe(task) + " was undone, and will run again. " + why);
  }

  private String describe(@Nullable Object task) {
    return "A " + (task == null ? "task" : task.getClass().getName()) + " of " + executor;
  }

  void cannotRunHere(Throwable cause) {
    warn("This node cannot read a task of " + executor + ", and leaves it to others.", cause);
  }

  /** The node itself reports an outage, but not a full store. */
  void whileDispatching(Throwable failure) {
    if (Blame.of(failure) != Blame.FAULT || failure instanceof BatchRefusedException) {
      warn("The " + executor + " failed at its own work, and will try again.", failure);
    }
  }

  private void warn(String message, Throwable cause) {
    synchronized (this) {
      if (System.nanoTime() - warnedNanos < QUIET_NANOS) {
        return;
      }
      warnedNanos = System.nanoTime();
    }
    LOG.log(WARNING, message, cause);
  }
}
