package io.oneheap.bench.node;

import java.util.concurrent.ThreadFactory;

/** Chooses the kind of thread that makes a node's requests. */
public final class ClientThreads {
  private static final String PROPERTY = "bench.virtualThreads";

  /** The JVM option that gives a node virtual threads. */
  public static final String VIRTUAL = "-D" + PROPERTY + "=true";

  private ClientThreads() {}

  public static boolean areVirtual() {
    return Boolean.getBoolean(PROPERTY);
  }

  static ThreadFactory factory() {
    if (!areVirtual()) {
      return Thread::new;
    }
    try {
      Object builder = Thread.class.getMethod("ofVirtual").invoke(null);
      return (ThreadFactory)
          Class.forName("java.lang.Thread$Builder").getMethod("factory").invoke(builder);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "--virtual-threads needs JDK 21 or later. Name one with --node-jdk.");
    }
  }
}
