package io.oneheap.runtime.executor;

import static java.lang.System.Logger.Level.WARNING;

import io.oneheap.HeapUnavailableException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.UnshareableException;
import io.oneheap.runtime.stored.Job;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sorts, stores and logs what goes wrong in one executor. Thread-safe. */
final class Failures {
  private static final System.Logger LOG = System.getLogger(Failures.class.getName());

  /** Causes can form a ring. */
  private static final int MOST_CAUSES = 16;

  private static final long QUIET_NANOS = 60_000_000_000L;

  private final String executor;
  private long warnedNanos = System.nanoTime() - QUIET_NANOS;

  Failures(String name) {
    executor = "executor \"" + name + "\"";
  }

  /** Tells whether the heap failed the call, which says nothing about the task. */
  static boolean isOutage(Throwable failure) {
    return has(failure, LeaseExpiredException.class)
        || has(failure, HeapUnavailableException.class)
        || has(failure, OutcomeUnknownException.class);
  }

  /** Tells whether the heap holds a class that this node lacks, as in a rolling deploy. */
  static boolean lacksClass(Throwable failure) {
    return causes(failure).stream()
        .anyMatch(
            each ->
                each instanceof UnshareableException
                    && each.getCause() instanceof ClassNotFoundException);
  }

  static boolean has(Throwable failure, Class<? extends Throwable> type) {
    return causes(failure).stream().anyMatch(type::isInstance);
  }

  private static List<Throwable> causes(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MOST_CAUSES)
        .toList();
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
    String type = task == null ? "task" : task.getClass().getName();
    LOG.log(WARNING, "A " + type + " of " + executor + " threw, and will not run again.", failure);
  }

  void cannotRunHere(Throwable cause) {
    warn("This node cannot read a task of " + executor + ", and leaves it to others.", cause);
  }

  /** The node itself reports an outage. */
  void whileDispatching(Throwable failure) {
    if (!isOutage(failure)) {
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
