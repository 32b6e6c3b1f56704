package io.oneheap;

import java.util.ServiceLoader;
import java.util.function.Supplier;

/**
 * The shared heap. Whatever is reachable from a {@linkplain #root root} is shared by every node,
 * and {@code synchronized} on a shared object locks across the cluster.
 */
public interface Heap {
  /**
   * Joins the heap whose servers {@code -Doneheap.servers} names. Every call returns the same
   * instance.
   *
   * @throws HeapSetupException if the agent is missing, a setting is wrong or no server answers
   */
  static Heap connect() {
    return ServiceLoader.load(Connector.class, Heap.class.getClassLoader())
        .findFirst()
        .orElseThrow(HeapSetupException::missingAgent)
        .connect();
  }

  /**
   * Returns the root of this name. If there is none, shares what {@code initial} returns; of
   * several nodes that race, one wins and all get its object.
   */
  <T> T root(String name, Supplier<? extends T> initial);

  /**
   * Returns a number that rises whenever the lock of {@code shared} moves to another node. An
   * outside resource that refuses numbers below the highest it has seen is safe from a holder that
   * was paused past its lease.
   *
   * @throws IllegalMonitorStateException unless this thread holds that shared lock
   */
  long fencingToken(Object shared);

  /** Returns what this node has done since it connected. */
  NodeStatistics statistics();

  /** How the agent supplies the heap. Not for programs. */
  interface Connector {
    Heap connect();
  }
}
