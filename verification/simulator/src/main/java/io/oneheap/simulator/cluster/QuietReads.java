package io.oneheap.simulator.cluster;

import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.trace.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Checks the short cuts for a locked read against the long way, which the other checks vouch for.
 * Whenever a short cut answers, the lock must be free, and a thread that took it must read the same
 * version and wait for nothing.
 */
final class QuietReads {
  private QuietReads() {}

  /** Returns whether the short cut that needs no mutex answered. It leaves that one ready. */
  static boolean check(NodeCore core, Handle lock, Handle object) {
    Strand strand = core.newStrand(() -> {});
    Slots unguarded = core.quietReads.readIfQuiet(strand, lock.id(), object);
    // The short cut checks its object's lease, since a node's lock and object share a stripe.
    int lockStripe = core.memberships().stripeOf(lock.id());
    if (lockStripe == core.memberships().stripeOf(object.id()) || core.hasLease(lockStripe)) {
      compare(core, strand, lock, object, unguarded);
    }
    if (core.hasLease()) {
      compare(core, strand, lock, object, core.quietReads.tryReadLocked(strand, lock, object));
      core.quietReads.tryReadLocked(strand, lock, object);
    }
    return unguarded != null;
  }

  private static void compare(
      NodeCore core, Strand strand, Handle lock, Handle object, @Nullable Slots quick) {
    Promise.ACQUIRER_SEES_EARLIER_RELEASES.check(
        quick == null
            || (core.tryAcquire(strand, lock, Mode.READ)
                && core.read(strand, object) == quick
                && core.release(strand, lock)),
        "a short cut read %s under a lock that was not free and settled",
        object);
  }
}
