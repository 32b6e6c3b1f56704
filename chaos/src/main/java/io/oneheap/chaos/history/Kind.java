package io.oneheap.chaos.history;

/** What a call does. */
public enum Kind {
  /** Appends to one ledger under its lock, or to two under nested locks. */
  WRITE,
  /** Reads a ledger under its lock, or from a concurrent map. */
  READ,
  /** Reads ledgers with no lock. */
  WATCH,
  /** Reads ledgers as of one moment, with {@code Heap.snapshot}. */
  SNAPSHOT,
  /** Puts its id in a concurrent map, and sees what that displaced. */
  PUT,
  /** Removes a concurrent map's key, and sees what it held. */
  REMOVE;

  public boolean usesLedgers() {
    return this != PUT && this != REMOVE;
  }
}
