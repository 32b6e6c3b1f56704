package io.oneheap.chaos.history;

/** How a call ended. */
public enum Outcome {
  RETURNED,
  /** Its node died first. */
  UNFINISHED,
  /** The caller threw from the body of {@code Heap.atomically}, or gave up on a try. */
  ABANDONED,
  /** A stack overflow unwound its section, and the release threw nothing in its place. */
  OVERFLOWED,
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
    return this != RETURNED && this != UNFINISHED && this != ABANDONED && this != OVERFLOWED;
  }

  /** Returns whether the exception tells the caller that its unsaved changes are dropped. */
  public boolean promisesNoEffect() {
    return this == ABANDONED || this == LEASE_EXPIRED || this == UNAVAILABLE || this == REFUSED;
  }
}
