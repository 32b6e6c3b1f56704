package io.oneheap.node;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The strands whose calls are waiting. Waiting for a lock that another thread holds has no limit.
 * Only time spent waiting with a lapsed lease counts towards the time limit.
 */
final class Stalls {
  private final Set<Strand> stalled = new LinkedHashSet<>();
  private final Lease lease;
  private final LongSupplier clock;
  private final long limitNanos;

  Stalls(Lease lease, LongSupplier clock, long limitNanos) {
    this.lease = lease;
    this.clock = clock;
    this.limitNanos = limitNanos;
  }

  /** Notes that a call must wait, and returns whether it may go on waiting. */
  boolean mayWait(Strand strand) {
    if (!strand.stall.waiting) {
      strand.stall.waiting = true;
      strand.stall.sinceNanos = clock.getAsLong();
      stalled.add(strand);
      return true;
    }
    return !isOverdue(strand);
  }

  void done(Strand strand) {
    if (strand.stall.waiting) {
      strand.stall.waiting = false;
      stalled.remove(strand);
    }
  }

  void wakeAll() {
    stalled.forEach(Strand::wake);
  }

  void wakeOverdue() {
    if (!lease.isValid()) {
      stalled.stream().filter(this::isOverdue).forEach(Strand::wake);
    }
  }

  private boolean isOverdue(Strand strand) {
    long now = clock.getAsLong();
    return Math.min(now - lease.endNanos(), now - strand.stall.sinceNanos) >= limitNanos;
  }
}
