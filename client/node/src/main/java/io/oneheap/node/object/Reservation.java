package io.oneheap.node.object;

import io.oneheap.protocol.Mode;

/** A thread's claim on a lock that it does not hold yet. It bars other writers. */
public record Reservation(Waiter owner, long endTick) {
  boolean admits(Waiter waiter, Mode mode) {
    return waiter == owner || mode != Mode.WRITE;
  }
}
