package io.oneheap.runtime.coordination;

import io.oneheap.OutcomeUnknownException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Knows whether this node's program is stopping. A task that throws then may only have met
 * something that the program has closed. Thread-safe. Not for programs.
 */
public final class Stopping {
  private static final Set<Object> APPLICATIONS = ConcurrentHashMap.newKeySet();

  /** What tasks have thrown during the stop, by their jobs' ids. */
  private static final Map<Long, Throwable> LEFT = new ConcurrentHashMap<>();

  private static volatile boolean hadApplication;

  private Stopping() {}

  /** See {@link io.oneheap.FrameworkHooks#applicationRuns}. */
  public static Runnable applicationRuns() {
    Object application = new Object();
    APPLICATIONS.add(application);
    hadApplication = true;
    LEFT.clear();
    return () -> APPLICATIONS.remove(application);
  }

  public static boolean hasBegun() {
    try {
      // It is no hook, so this only asks whether the JVM is exiting.
      Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
    } catch (IllegalStateException exiting) {
      return true;
    }
    return hadApplication && APPLICATIONS.isEmpty();
  }

  public static void leave(long jobId, Throwable thrown) {
    LEFT.put(jobId, thrown);
  }

  /** Ends a wait for a task that was left, since the next node may start only after this one. */
  public static void requireNotLeft(long jobId) {
    Throwable thrown = LEFT.get(jobId);
    if (thrown != null) {
      OutcomeUnknownException unknown =
          new OutcomeUnknownException(
              "This task threw while its node was stopping, so another node will repeat it. Wait"
                  + " for it there, or cancel it.");
      unknown.initCause(thrown);
      throw unknown;
    }
  }
}
