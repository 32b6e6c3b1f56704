package io.oneheap.node.object;

import java.util.function.ToLongFunction;

/**
 * Gives the JVM's own id of a thread. A program's subclass of {@link Thread} can override {@code
 * getId}, {@code equals} and {@code hashCode}, so none of those tells threads apart.
 */
public final class ThreadIds {
  private static volatile ToLongFunction<Thread> reader = Thread::getId;

  private ThreadIds() {}

  /** On JDK 17 only the runtime can read that id. It says how before a program's thread comes. */
  public static void readWith(ToLongFunction<Thread> ids) {
    reader = ids;
  }

  public static long of(Thread thread) {
    return reader.applyAsLong(thread);
  }

  public static long current() {
    return of(Thread.currentThread());
  }
}
