package io.oneheap.runtime.calls;

import io.oneheap.node.threads.ParentWatch.Activity;
import io.oneheap.runtime.jvm.Packages;
import java.util.List;
import java.util.Set;

/**
 * Tells what a thread is doing by its state, and by the code of the JDK or the node in which it
 * stands.
 */
public final class Activities {
  /** A thread that stops in these waits for the node or the network. */
  private static final List<String> NETWORK =
      List.of("io.oneheap.node.threads.CoreRunner", "jdk.internal.net.http.", "sun.nio.ch.");

  private static final Set<String> LOCKINGS = Set.of("lock", "readLock", "writeLock");

  private Activities() {}

  public static Activity of(Thread thread) {
    Thread.State state = thread.getState();
    if (state == Thread.State.BLOCKED) {
      return Activity.LOCKING;
    } else if (state == Thread.State.RUNNABLE) {
      return Activity.WORKING;
    }
    Activity activity = Activity.WORKING; // It may have gone on since its state was read.
    for (StackTraceElement frame : thread.getStackTrace()) {
      String method = frame.getMethodName();
      if (!Packages.isReserved(frame.getClassName().replace('.', '/'))) {
        break;
      } else if (NETWORK.stream().anyMatch(frame.getClassName()::startsWith)) {
        return Activity.WORKING;
      } else if (LOCKINGS.contains(method)) {
        activity = Activity.LOCKING;
      } else if (method.startsWith("sleep")) {
        activity = Activity.SLEEPING;
      } else if (method.startsWith("park") || method.startsWith("wait")) {
        activity = Activity.WAITING;
      }
    }
    return activity;
  }
}
