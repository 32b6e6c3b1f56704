package io.oneheap.node.strand;

import io.oneheap.node.link.Lease;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The strands whose calls are waiting. Waiting for a lock that another thread holds has no limit.
 * Only time spent waiting with a lapsed lease counts towards the time limit.
 */
public final class Stalls {
  private final Set<Strand> stalled = new LinkedHashSet<>();
  private final Lease lease;
  private final LongSupplier clock;
  private final long limitNanos;

  public Stalls(Lease lease, LongSupplier clock, long limitNanos) {
    this.lease = lease;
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
    if (!lease.isValid()) {
      stalled.stream().filter(this::isOverdue).forEach(Strand::wake);
    }
  }

  private boolean isOverdue(Strand strand) {
    long now = clock.getAsLong();
    return Math.min(now - lease.endNanos(), now - strand.stall.sinceNanos) >= limitNanos;
  }
}
