package io.oneheap.chaos.history;

import java.time.Duration;

/** What a call does. */
public enum Kind {
  /** Appends to one ledger under its lock, or to two under nested locks. */
  WRITE,
  /** Reads a ledger under its lock, or from a concurrent map. */
  READ,
  /** Reads ledgers with no lock. */
  WATCH,
  /** Reads ledgers in one call on a shared object, with no lock or with an unrelated one. */
  MOMENT,
  /** Adds one to the count under a lock that other nodes do not take, and sees the result. */
  INCREMENT,
  /** Reads ledgers as of one moment, with {@code Heap.snapshot}. */
  SNAPSHOT,
  /** Puts its id in a concurrent map or an atomic, and sees what that displaced. */
  PUT,
  /** Removes a concurrent map's key, and sees what it held. */
  REMOVE,
  /** Waits for a signal, and then reads a ledger under the lock. */
  WAIT,
  /** Adds a parcel with its id to the queue. */
  OFFER,
  /** Takes a parcel from the queue, and sees its id. */
  TAKE,
  /** Looks into a parcel that was taken a while ago, and sees its id if all of it is there. */
  OPEN,
  /** Schedules a task with its id, in a body of {@code Heap.atomically} that also notes it. */
  SCHEDULE,
  /** Tries to cancel a task, and sees its id if that succeeds. */
  CANCEL,
  /** Puts its id in the cache. */
  CACHE_PUT,
  /** Reads a key of the cache. */
  CACHE_GET,
  /** Puts its id on a noticeboard, if the board's watcher has asked for a change. */
  POST,
  /** Sees the id that was last put on its board, if new, and then the one that its watch shows. */
  SPOT;

  /** How long the cache keeps an entry. */
  public static final Duration CACHE_LIFE = Duration.ofSeconds(1);

  /** How long a call waits for the queue. */
  public static final Duration QUEUE_LIMIT = Duration.ofMillis(50);

  /** A wait looks again after this long. No fault lasts half as long. */
  public static final Duration WAIT_LIMIT = Duration.ofSeconds(60);

  public boolean usesLedgers() {
    return switch (this) {
      case WRITE, READ, WATCH, MOMENT, SNAPSHOT, WAIT -> true;
      default -> false;
    };
  }

  public boolean usesEntries() {
    return this == PUT || this == REMOVE;
  }
}
