package io.oneheap.node.strand;

import io.oneheap.HeapException;
import io.oneheap.node.link.Lease;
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
    if (!memberships.hasLeases(memberships.everyStripe()) || isAnyAway()) {
      stalled.stream().filter(each -> isOverdue(each) || givesUp(each)).forEach(Strand::wake);
    }
  }

  /**
   * Returns whether a call's {@link Patience} has ended. Its limit counts only in an outage, so
   * that what is free is taken however short the limit is.
   */
  public boolean givesUp(Strand strand) {
    Patience patience = strand.stall.patience;
    if (patience == null || patience.hasWritten()) {
      return false;
    }
    long now = clock.getAsLong();
    boolean isStuck = strand.stall.waiting && now - strand.stall.sinceNanos >= Lease.AWAY_NANOS;
    boolean inOutage = isStuck ? isAnyAway() : memberships.get(patience.stripe).lease.isAway();
    return patience.isInterrupted() || (inOutage && patience.isPastLimit(now));
  }

  /** Ends a call that {@link #givesUp}. Returns what to throw. */
  public HeapException giveUp(Strand strand) {
    done(strand);
    return new Patience.Ended();
  }

  private boolean isAnyAway() {
    for (int stripe = 0; stripe < memberships.count(); stripe++) {
      if (memberships.get(stripe).lease.isAway()) {
        return true;
      }
    }
    return false;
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
