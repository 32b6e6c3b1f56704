package io.oneheap.node.strand;

import io.oneheap.node.link.Memberships;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The strands whose calls are waiting. Waiting for a lock that another thread holds has no limit.
 * Only time spent waiting with a lapsed lease counts towards the time limit. Any stripe's lease
 * counts, since a call may be waiting for a batch that needs that stripe.
 */
public final class Stalls {
  private final Set<Strand> stalled = new LinkedHashSet<>();
  private final Memberships memberships;
  private final LongSupplier clock;
  private final long limitNanos;

  public Stalls(Memberships memberships, LongSupplier clock, long limitNanos) {
    this.memberships = memberships;
    this.clock = clock;
    this.limitNanos = limitNanos;
  }

  /** Notes that a call must wait, and returns whether it may go on waiting. */
  public boolean mayWait(Strand strand) {
    if (!strand.stall.waiting) {
      strand.stall.waiting = true;
      strand.stall.sinceNanos = clock.getAsLong();
      stalled.add(strand);
      return true;
    }
    return !isOverdue(strand);
  }

  public void done(Strand strand) {
    if (strand.stall.waiting) {
      strand.stall.waiting = false;
      stalled.remove(strand);
    }
  }

  public void wakeAll() {
    stalled.forEach(Strand::wake);
  }

  public void wakeOverdue() {
    if (!memberships.hasLeases(memberships.everyStripe())) {
      stalled.stream().filter(this::isOverdue).forEach(Strand::wake);
    }
  }

  private boolean isOverdue(Strand strand) {
    return isOverdue(strand.stall.sinceNanos);
  }

  /** Returns whether a wait that began at this time has reached the limit. */
  public boolean isOverdue(long sinceNanos) {
    long now = clock.getAsLong();
    return Math.min(now - memberships.firstLeaseEndNanos(), now - sinceNanos) >= limitNanos;
  }
}
