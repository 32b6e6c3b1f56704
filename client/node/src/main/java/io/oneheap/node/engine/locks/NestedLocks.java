package io.oneheap.node.engine.locks;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Lock;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;

/**
 * Keeps a lock from waiting for another stripe's batch. A thread inherits a lock's unsettled
 * batches and hands them on to all its other locks, which then cannot leave the node before those
 * are settled. So an outage of one stripe would close the locks of another.
 */
public final class NestedLocks {
  private NestedLocks() {}

  /**
   * Precedes a try for a lock. Returns false if the strand must first wait for its own batches, and
   * wakes it then. If it must not inherit the lock's, the lock is closed until they are settled.
   */
  public static boolean mayTry(Strand strand, Handle handle, Mode mode, Memberships memberships) {
    if (!memberships.isStriped() || strand.holds.count() == 0) {
      return true;
    }
    int stripe = memberships.stripeOf(handle.id());
    // Leaving a write lock would wait for these anyway. A map's look-up must not take a whole save.
    Batch own = mode == Mode.WRITE ? strand.dependencies.unsettledBeyond(stripe) : null;
    if (own != null) {
      own.wakeWhenSettled(strand.waiter);
      return false;
    }
    Lock lock = handle.lock;
    Batch left = lock == null ? null : lock.dependencies().newestUnsettled();
    if (lock != null
        && left != null
        && strand.holds.heldStripes() != 1L << stripe
        && !strand.dependencies.contains(left)
        && lock.mayEnter(strand.waiter, mode)) {
      left.pin(lock);
    }
    return true;
  }
}
