package io.oneheap.chaos.history;

/** How a call ended. */
public enum Outcome {
  RETURNED,
  /** Its node died first. */
  UNFINISHED,
  LEASE_EXPIRED,
  UNAVAILABLE,
  REFUSED,
  OUTCOME_UNKNOWN,
  /** An exception that no fault explains. The node's log has it. */
  UNEXPECTED;

  public boolean isException() {
    return this != RETURNED && this != UNFINISHED;
  }

  /** Returns whether the exception tells the caller that its unsaved changes are dropped. */
  public boolean promisesNoEffect() {
    return this == LEASE_EXPIRED || this == UNAVAILABLE || this == REFUSED;
  }
}
