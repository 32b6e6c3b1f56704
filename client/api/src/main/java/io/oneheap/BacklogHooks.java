package io.oneheap;

import java.util.function.Consumer;

/**
 * What a library of metrics asks of the object that {@link Heap#connect} returns. Not for programs.
 */
public interface BacklogHooks {
  /** Tells of each executor that this node has asked for, or will, until the result is run. */
  Runnable listenToExecutors(Consumer<Backlog> listener);

  /** One executor's tasks, as this node sees them. */
  interface Backlog {
    String executor();

    /** Counts those that have ended with an exception on this node. */
    long failed();

    /** Returns those that this node has taken on. It asks no server. */
    Due claimed();

    /** Estimates those that no node has taken on. It may wait for a server. */
    Due unclaimed();
  }

  /** Tasks whose time has come, and how long ago the first one's did. */
  record Due(long count, long oldestNanos) {
    public static final Due NONE = new Due(0, 0);

    public Due plus(Due other) {
      return new Due(count + other.count, Math.max(oldestNanos, other.oldestNanos));
    }
  }
}
