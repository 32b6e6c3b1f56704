package io.oneheap.node.object;

/**
 * The runtime's record of an instance that has no field for its handle, such as an array. It holds
 * the instance weakly and the handle strongly, so the handle would outlive the instance by one
 * collection. The cache therefore has it let go of an evicted handle for a while.
 *
 * <p>These calls come with the node's mutex held, and must take no lock.
 */
public interface InstanceEntry {
  /**
   * Lets go of the handle. Until {@link #hold}, a use of the instance asks the node for it by id.
   */
  void letGo();

  /** Stops keeping the instance alive, if its handle is not cached. */
  void unpinIfEvicted();

  /** Returns whether the program may still have the instance. */
  boolean isAlive();

  /** Returns whether the instance is an array of primitives, which is as large as its copy. */
  default boolean repeatsCopy() {
    return false;
  }

  /** Holds the handle again or, if it has been collected, a new one for the same id. */
  void hold(Handle handle);
}
