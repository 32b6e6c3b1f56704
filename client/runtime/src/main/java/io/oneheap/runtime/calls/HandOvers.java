package io.oneheap.runtime.calls;

import io.oneheap.node.section.Strand;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.types.JoinedHeap;
import java.lang.StackWalker.StackFrame;
import java.lang.reflect.Proxy;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/**
 * Counts a task that the program hands over as a use of shared data, since its thread's reads will
 * not show what the task does. A library's own work, such as a cache's upkeep, does not count.
 */
final class HandOvers {
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private HandOvers() {}

  static void before(Object taker, Object task) {
    Strand strand = JoinedHeap.exists() ? Shared.node().strand() : null;
    if (strand != null
        && strand.hasHookBeforeUse()
        && !isOnlyMade(taker, task)
        && isPrograms(task)) {
      strand.usesSharedData();
    }
  }

  /** A future's stage comes here as it is made, and again if an executor gets it. */
  private static boolean isOnlyMade(Object taker, Object task) {
    return task.getClass().getNestHost() == CompletableFuture.class && !(taker instanceof Executor);
  }

  private static boolean isPrograms(Object task) {
    return Installation.get().packages().contain(task.getClass())
        || STACK.walk(frames -> isAskedFor(task, frames));
  }

  /** Goes by the method that the program has called. */
  private static boolean isAskedFor(Object task, Stream<StackFrame> frames) {
    Packages packages = Installation.get().packages();
    Class<?> called = HandOvers.class;
    for (Iterator<StackFrame> each = frames.iterator(); each.hasNext(); ) {
      Class<?> caller = each.next().getDeclaringClass();
      if (caller.getName().contains("CGLIB$$") || Proxy.isProxyClass(caller)) {
        // As for a method with Spring's @Async.
        return task instanceof FutureTask || task.getClass().getClassLoader() == null;
      } else if (packages.contain(caller)) {
        return runsTasks(called);
      }
      called = caller;
    }
    return false;
  }

  private static boolean runsTasks(Class<?> type) {
    String name = type.getName();
    return Executor.class.isAssignableFrom(type)
        || name.startsWith("java.lang.Thread")
        || name.startsWith("java.lang.VirtualThread")
        || (name.startsWith("java.util.") && !name.startsWith("java.util.logging."))
        || name.startsWith("kotlinx.coroutines.");
  }
}
