package io.oneheap.node.api;

import io.oneheap.node.object.Handle;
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

  enum Answer {
    JOINED,
    ASK_AGAIN,
    REFUSED
  }

  private final Object2IntOpenHashMap<Handle> byLock = new Object2IntOpenHashMap<>();
  private int waiting;

  /** Set from when a request finds no room, until half the room is free. */
  private boolean isFull;

  private long fullSinceNanos;

  synchronized Answer tryToJoin(Handle lock, int bound, long nowNanos) {
    if (waiting < bound || byLock.getInt(lock) < Math.max(1, bound / SMALLEST_PART)) {
      join(lock);
      return Answer.JOINED;
    } else if (!isFull) {
      isFull = true;
      fullSinceNanos = nowNanos;
    }
    return nowNanos - fullSinceNanos < GRACE_NANOS ? Answer.ASK_AGAIN : Answer.REFUSED;
  }

  /** Passes the bound. */
  synchronized void join(Handle lock) {
    byLock.addTo(lock, 1);
    waiting++;
  }

  /** The servers are what requests wait for, so the grace begins anew once those are back. */
  synchronized void joinInOutage(Handle lock) {
    isFull = false;
    join(lock);
  }

  synchronized void leave(Handle lock, int bound) {
    if (byLock.addTo(lock, -1) == 1) {
      byLock.removeInt(lock);
    }
    isFull &= --waiting > bound / 2;
  }

  synchronized int waiting() {
    return waiting;
  }
}
