package io.oneheap.node.object;

import io.oneheap.protocol.Mode;

/** A thread's claim on a lock that it does not hold yet. It bars others in one mode. */
public record Reservation(Waiter owner, Mode barred, long endTick) {
  boolean admits(Waiter waiter, Mode mode) {
    return waiter == owner || mode != barred;
  }

  /** Tells whether the grant stays here, though the stripe lets the node keep only this. */
  boolean outlastsRecall(Mode keep) {
    return barred == Mode.WRITE || keep == Mode.READ;
  }
}
