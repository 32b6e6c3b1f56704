package io.oneheap.runtime.spi;

import java.util.List;

/**
 * The agent's means to change classes that are loaded. Each method may be called again, is
 * thread-safe, and throws {@link io.oneheap.UnshareableException} if it fails. Not for programs.
 */
public interface Rewriter {
  /**
   * Has serialization, and streams over shared collections, read {@code CallMoments one moment}. A
   * node cannot do without that, so this one throws {@link io.oneheap.HeapSetupException}.
   */
  void watchCalls();

  /** Returns all of the JVM's classes. */
  List<Class<?>> loadedClasses();

  /** Keeps reflection from initialising a class for another node's delegated call. */
  void watchReflection();

  /** Diverts the shared instances of one of the JDK's atomic classes to the runtime. */
  void divert(Class<?> atomic);

  /** Does the same for classes that hold a {@code JdkState}: for all methods, or only writers. */
  void divertState(List<Class<?>> classes, boolean onlyWriters);

  /** Keeps one of the JDK's collection classes from the private state of shared instances. */
  void watchPeers(Class<?> collection);

  /** Adds a sort to {@code SharedSorts}, and guards the JDK's classes that keep such arrays. */
  void watchArrays(Class<?> arrayType, int sort);
}
