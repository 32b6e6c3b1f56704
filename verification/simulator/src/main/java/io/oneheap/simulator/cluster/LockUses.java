package io.oneheap.simulator.cluster;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** Who is using or awaiting each lock. A thread may find a lock in use only if another was. */
final class LockUses {
  // For each lock, how many threads are inside it or on their way in, and how many ever were.
  private final Long2IntOpenHashMap users = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap uses = new Long2IntOpenHashMap();

  OfThread newThread() {
    return new OfThread();
  }

  /** One thread's uses. */
  final class OfThread {
    private long asked;
    private boolean wasInUse;
    private int number;

    void asks(long lock) {
      if (asked == 0) {
        asked = lock;
        wasInUse = users.addTo(lock, 1) > 0;
        number = uses.addTo(lock, 1) + 1;
      }
    }

    /** Returns whether any other thread has used or awaited the lock since this one asked. */
    boolean hasMetAnother() {
      return wasInUse || uses.get(asked) > number;
    }

    void entered() {
      asked = 0;
    }

    void stopsAsking() {
      if (asked != 0) {
        users.addTo(asked, -1);
        asked = 0;
      }
    }

    void left(long lock) {
      users.addTo(lock, -1);
    }
  }
}
