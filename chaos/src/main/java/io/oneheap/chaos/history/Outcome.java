package io.oneheap.chaos.history;

/** How a call ended. */
public enum Outcome {
  RETURNED,
  /** Its node died first. */
  UNFINISHED,
  /** The caller threw from the body of {@code Heap.atomically}, to drop its own writes. */
  ABANDONED,
  LEASE_EXPIRED,
  UNAVAILABLE,
  REFUSED,
  OUTCOME_UNKNOWN,
  /** An exception that no fault explains. The node's log has it. */
  UNEXPECTED;

  /** Returns whether OneHeap threw. */
  public boolean isException() {
    return this != RETURNED && this != UNFINISHED && this != ABANDONED;
  }

  /** Returns whether the exception tells the caller that its unsaved changes are dropped. */
  public boolean promisesNoEffect() {
    return this == ABANDONED || this == LEASE_EXPIRED || this == UNAVAILABLE || this == REFUSED;
  }
}
