package io.oneheap;

import org.jspecify.annotations.Nullable;

/**
 * What a framework that looks for deadlocks asks of the object that {@link Heap#connect} returns.
 * Not for programs.
 */
public interface MonitorHooks {
  /**
   * Describes the monitor of a service or a value that a thread waits for, if the calling thread
   * holds it. The JVM does not see such a wait.
   */
  @Nullable String monitorKeepingOut(Thread waiter);
}
