package io.oneheap.chaos.history;

/** How a call ended. */
public enum Outcome {
  RETURNED,
  /** Its node died first. */
  UNFINISHED,
  /** The caller threw from the body of {@code Heap.atomically}, or gave up on a try. */
  ABANDONED,
  LEASE_EXPIRED,
  UNAVAILABLE,
  REFUSED,
  OUTCOME_UNKNOWN,
  /** It met an object that was collected. No fault lasts long enough to excuse that. */
  COLLECTED,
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
