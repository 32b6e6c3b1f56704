package io.oneheap.runtime.calls;

import io.oneheap.node.threads.ParentWatch.Activity;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.Packages;
import java.util.List;
import java.util.Set;

/** Tells what a thread is doing by its state, and by the call into the JDK at which it stands. */
public final class Activities {
  private static final List<String> WAITING_CLASSES =
      List.of(
          "java.util.concurrent.",
          "java.util.stream.",
          "java.lang.Object",
          "java.lang.Thread",
          Packages.RUNTIME_PREFIX + "coordination.",
          Packages.RUNTIME_PREFIX + "monitors.");

  private static final Set<String> LOCKINGS = Set.of("lock", "readLock", "writeLock");

  private Activities() {}

  public static Activity of(Thread thread) {
    Thread.State state = thread.getState();
    if (state == Thread.State.BLOCKED) {
      return Activity.LOCKING;
    } else if (state == Thread.State.RUNNABLE) {
      return Activity.WORKING;
    }
    StackTraceElement[] frames = thread.getStackTrace();
    int caller = 0;
    boolean hasStopped = false;
    for (; caller < frames.length && Packages.isReserved(nameOf(frames[caller])); caller++) {
      String method = frames[caller].getMethodName();
      if (frames[caller].getClassName().startsWith("io.oneheap.node.")) {
        return Activity.WORKING;
      } else if (LOCKINGS.contains(method)) {
        return Activity.LOCKING;
      } else if (method.startsWith("sleep")) {
        return Activity.SLEEPING;
      }
      hasStopped |= method.startsWith("park") || method.startsWith("wait");
    }
    if (!hasStopped || caller == frames.length) {
      return Activity.WORKING; // It has gone on since its state was read.
    } else if (WAITING_CLASSES.stream().noneMatch(frames[caller - 1].getClassName()::startsWith)) {
      return Activity.WORKING; // Such as HttpClient.send, or a virtual thread's input.
    }
    return Installation.get().packages().contain(nameOf(frames[caller]))
        ? Activity.WAITING
        : Activity.WAITING_IN_LIBRARY;
  }

  private static String nameOf(StackTraceElement frame) {
    return frame.getClassName().replace('.', '/');
  }
}
