package io.oneheap.node.api;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;

/**
 * Counts the web requests that wait for locks on this node, and says which may join them. The bound
 * is on all of them together, since several busy locks take threads just as one does. Thread-safe.
 */
final class Crowd {
  /** A burst is no reason to refuse anybody. */
  static final long GRACE_NANOS = 1_000_000_000;

  /** A lock with less than this part of the bound is not what keeps the threads. */
  private static final int SMALLEST_PART = 10;

  /** Stands for the locks of all sessions. Each has few waiters, but together they have many. */
  static final Object SESSIONS = new Object();

  enum Answer {
    JOINED,
    ASK_AGAIN,
    REFUSED
  }

  private final Object2IntOpenHashMap<Object> byLock = new Object2IntOpenHashMap<>();
  private int waiting;

  /** Set from when a request finds no room, until half the room is free. */
  private boolean isFull;

  private long fullSinceNanos;

  synchronized Answer tryToJoin(Object lock, int bound, long nowNanos) {
    if (waiting < bound || byLock.getInt(lock) < Math.max(1, bound / SMALLEST_PART)) {
      join(lock);
      return Answer.JOINED;
    } else if (!isFull) {
      isFull = true;
      fullSinceNanos = nowNanos;
    }
    return isRefusing(nowNanos) ? Answer.REFUSED : Answer.ASK_AGAIN;
  }

  synchronized boolean isRefusing(long nowNanos) {
    return isFull && nowNanos - fullSinceNanos >= GRACE_NANOS;
  }

  /** Passes the bound. */
  synchronized void join(Object lock) {
    byLock.addTo(lock, 1);
    waiting++;
  }

  /** The servers are what requests wait for, so the grace begins anew once those are back. */
  synchronized void joinInOutage(Object lock) {
    isFull = false;
    join(lock);
  }

  synchronized void leave(Object lock, int bound) {
    if (byLock.addTo(lock, -1) == 1) {
      byLock.removeInt(lock);
    }
    isFull &= --waiting > bound / 2;
  }

  synchronized int waiting() {
    return waiting;
  }
}
