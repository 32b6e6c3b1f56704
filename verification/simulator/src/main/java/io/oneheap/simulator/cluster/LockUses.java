package io.oneheap.simulator.cluster;

import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.OutcomeUnknownException;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Who is using or awaiting each lock. A thread may find a lock in use only if another was. */
final class LockUses {
  /** Across stripes, a release may keep its lock until it has its result. */
  private final boolean releasesKeepLocks;

  // For each lock, how many threads are inside it or on their way in, and how many ever were.
  private final Long2IntOpenHashMap users = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap uses = new Long2IntOpenHashMap();

  LockUses(boolean releasesKeepLocks) {
    this.releasesKeepLocks = releasesKeepLocks;
  }

  OfThread newThread() {
    return new OfThread();
  }

  /** One thread's uses. */
  final class OfThread {
    private final List<Long> kept = new ArrayList<>();
    private long asked;
    private boolean wasInUse;
    private int number;
    private boolean gaveUp;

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
      if (releasesKeepLocks) {
        kept.add(lock);
      } else {
        users.addTo(lock, -1);
      }
    }

    /** No thread will hear the result that it gave up on, so its locks count as used for good. */
    void failed(HeapException failure) {
      gaveUp |=
          failure instanceof OutcomeUnknownException || failure instanceof HeapUnavailableException;
    }

    void releaseReturned() {
      if (!gaveUp) {
        kept.forEach(lock -> users.addTo(lock, -1));
      }
      kept.clear();
    }

    void sectionEnded() {
      releaseReturned();
      gaveUp = false;
    }
  }
}
