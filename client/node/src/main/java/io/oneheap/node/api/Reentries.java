package io.oneheap.node.api;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.host.Breakdown;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.host.StackRoom;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Hold;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import org.jspecify.annotations.Nullable;

/**
 * Counts a thread's further holds of a lock that it has, without the node's {@code Mutex}. A
 * virtual thread that waits for the mutex may lose its carrier, and then waits behind all the
 * others that can run. In a deep recursion those waits would add up, with the lock held.
 *
 * <p>Each method returns false if the call must go through the core.
 */
final class Reentries {
  private final Memberships memberships;
  private final Breakdown breakdown;

  Reentries(CoreRunner runner) {
    memberships = runner.core().memberships();
    breakdown = runner.breakdown();
  }

  boolean enter(Strand strand, Handle lock, Mode mode) {
    Hold hold = holdOn(strand, lock);
    if (hold == null || !hold.mode.covers(mode)) {
      return false;
    }
    StackRoom.forLock();
    // In this order: a lease that was lost and granted anew has been counted by then.
    boolean isHeld =
        memberships.of(lock.id()).lease.isValid()
            && memberships.expiries() == strand.section.expiries;
    hold.depth += isHeld ? 1 : 0;
    return isHeld;
  }

  boolean leave(Strand strand, Handle lock) {
    Hold hold = holdOn(strand, lock);
    if (hold == null || hold.depth == 1) {
      return false;
    }
    hold.depth--;
    return true;
  }

  private @Nullable Hold holdOn(Strand strand, Handle lock) {
    return strand.holds.count() > 0 && strand.isUntroubled() && !breakdown.hasHappened()
        ? strand.holds.on(lock)
        : null;
  }
}
