package io.oneheap.node.section;

import static java.util.Objects.requireNonNull;

import io.oneheap.HeapException;
import io.oneheap.NodeStatistics;
import io.oneheap.node.engine.link.Lease;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Waiter;
import io.oneheap.protocol.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The strands whose calls are waiting. Waiting for a lock that another thread holds has no limit.
 * Only time spent waiting with a lapsed lease counts towards the time limit. Any stripe's lease
 * counts, since a call may be waiting for a batch that needs that stripe. But while a thread is
 * seen to use the lock that a strand is queued for, only the stripes of the strand's own locks do.
 */
public final class Stalls {
  private static final int TICKS_BETWEEN_LOOKS = 4;

  /** Longer than a dead node keeps its locks, and than a live holder takes to be seen. */
  private static final long NO_HOLDER_NANOS = 2 * Lease.AWAY_NANOS;

  private final List<Strand> stalled = new ArrayList<>();
  private final Memberships memberships;
  private final LongSupplier clock;
  private final long limitNanos;
  private long outageTicks;

  // The program's waits that have ended, by cause.
  private final long[] ended = new long[Stall.Cause.values().length];
  private final double[] endedNanos = new double[ended.length];

  public Stalls(Memberships memberships, LongSupplier clock, long limitNanos) {
    this.memberships = memberships;
    this.clock = clock;
    this.limitNanos = limitNanos;
  }

  /** Notes that a call must wait, and returns whether it may go on waiting. */
  public boolean mayWait(Strand strand) {
    if (strand.waiter.awaitsLock()) {
      strand.stall.cause = Stall.Cause.LOCK;
    }
    if (!strand.stall.waiting) {
      strand.stall.waiting = true;
      strand.stall.isPrograms =
          strand.thread != null && !strand.thread.getName().startsWith("oneheap-");
      strand.stall.sinceNanos = clock.getAsLong();
      strand.stall.limitFromNanos = strand.stall.sinceNanos;
      strand.waiter.holderSeenNanos = strand.stall.sinceNanos;
      strand.stall.place = stalled.size();
      stalled.add(strand);
      return true;
    }
    return !isOverdue(strand);
  }

  @SuppressWarnings("EnumOrdinal")
  public void done(Strand strand) {
    if (strand.stall.waiting) {
      if (strand.stall.isPrograms) {
        ended[strand.stall.cause.ordinal()]++;
        endedNanos[strand.stall.cause.ordinal()] += clock.getAsLong() - strand.stall.sinceNanos;
      }
      strand.stall.cause = Stall.Cause.OTHER;
      strand.stall.waiting = false;
      strand.stall.heldBatchStripes = 0;
      strand.stall.endsWithService = false;
      Strand last = stalled.remove(stalled.size() - 1);
      if (last != strand) {
        last.stall.place = strand.stall.place;
        stalled.set(last.stall.place, last);
      }
    }
  }

  @SuppressWarnings("EnumOrdinal")
  public NodeStatistics.Waits ended(Stall.Cause cause) {
    return new NodeStatistics.Waits(ended[cause.ordinal()], endedNanos[cause.ordinal()] / 1e9);
  }

  public Iterable<Strand> strands() {
    return stalled;
  }

  public void wakeAll() {
    stalled.forEach(Strand::wake);
  }

  /** In an outage, wakes the calls that must end, and looks into why the queued ones wait. */
  public void tick(Consumer<Waiter> lookForHolder) {
    if (!memberships.areAllAnswering()) {
      stalled.stream().filter(each -> each.stall.endsWithService).forEach(Strand::wake);
    }
    if (!memberships.hasLeases(memberships.everyStripe()) || isAnyAway(memberships.everyStripe())) {
      if (memberships.isStriped() && outageTicks++ % TICKS_BETWEEN_LOOKS == 0) {
        stalled.stream()
            .filter(Stalls::isQueued)
            .forEach(each -> lookForHolder.accept(each.waiter));
      }
      stalled.forEach(this::excuseFailover);
      stalled.forEach(this::excuseLull);
      stalled.stream().filter(each -> isOverdue(each) || givesUp(each)).forEach(Strand::wake);
    }
  }

  /** A release that only a move holds back is not waiting for the stripe that is away. */
  private void excuseLull(Strand strand) {
    long needed = strand.stall.heldBatchStripes;
    if ((needed & memberships.resting) != 0 && memberships.hasLeases(needed)) {
      strand.stall.limitFromNanos = clock.getAsLong();
    }
  }

  /** No holder of a lock can be seen while its stripe is not serving. */
  private void excuseFailover(Strand strand) {
    Patience patience = strand.stall.patience;
    if (patience != null && patience.needsAnswer && !memberships.areServing(patience.stripes)) {
      strand.waiter.holderSeenNanos = clock.getAsLong();
    }
  }

  /**
   * Returns whether a call's {@link Patience} has ended. Its limit counts only in an outage, so
   * that what is free is taken however short the limit is. Another stripe's outage is no reason to
   * say that a free lock is in use.
   */
  public boolean givesUp(Strand strand) {
    Patience patience = strand.stall.patience;
    if (patience == null || patience.hasWritten()) {
      return false;
    }
    long now = clock.getAsLong();
    boolean isStuck = strand.stall.waiting && now - strand.stall.sinceNanos >= Lease.AWAY_NANOS;
    boolean inOutage =
        patience.triesLock
            ? isAnyDown(isStuck && isQueued(strand) ? memberships.everyStripe() : patience.stripes)
            : !patience.needsAnswer && isAnyAway(patience.stripes);
    return patience.isInterrupted() || (inOutage && patience.isPastLimit(now));
  }

  /**
   * Returns whether a timed call has reached its limit, and an outage keeps its answer from it. A
   * lock that nobody uses and that is not granted is kept for a batch, which may need any stripe.
   */
  boolean hasNoAnswer(Strand strand) {
    Patience ofCall = strand.stall.patience;
    Patience patience =
        ofCall != null && ofCall.needsAnswer && !ofCall.hasWritten()
            ? ofCall
            : strand.stall.limitOfAdditions;
    if (patience == null) {
      return false;
    }
    long now = clock.getAsLong();
    long needed =
        patience.stripes | strand.holds.stripes() | strand.dependencies.unsettledStripes();
    if (strand.section.owed != null) {
      needed |= strand.section.owed.unsettledStripes();
    }
    boolean isKept = isQueued(strand) && now - strand.waiter.holderSeenNanos >= NO_HOLDER_NANOS;
    return patience.isPastLimit(now) && isAnyDown(isKept ? memberships.everyStripe() : needed);
  }

  /** Returns whether any of these stripes has been away for longer than a failover. */
  private boolean isAnyDown(long stripes) {
    return memberships.all().stream()
        .anyMatch(each -> (stripes & each.bit()) != 0 && each.isDown());
  }

  /** Ends a call that {@link #givesUp}. Returns what to throw. */
  public HeapException giveUp(Strand strand) {
    done(strand);
    return new Patience.Ended();
  }

  private boolean isAnyAway(long stripes) {
    for (int stripe = 0; stripe < memberships.count(); stripe++) {
      if ((stripes & memberships.get(stripe).bit()) != 0
          && memberships.get(stripe).lease.isAway()) {
        return true;
      }
    }
    return false;
  }

  private boolean isOverdue(Strand strand) {
    if (hasNoAnswer(strand)) {
      return true;
    } else if (!isQueued(strand)) {
      return isOverdue(strand.stall.limitFromNanos);
    }
    long own =
        strand.holds.stripes() | memberships.of(requireNonNull(strand.waiter.awaited).id()).bit();
    return isOverdue(strand.stall.sinceNanos, own) || isOverdue(strand.waiter.holderSeenNanos);
  }

  private static boolean isQueued(Strand strand) {
    return strand.waiter.queuedFor != Mode.NONE && strand.waiter.awaited != null;
  }

  /** Returns whether a wait that began at this time has reached the limit. */
  public boolean isOverdue(long sinceNanos) {
    return isOverdue(sinceNanos, memberships.everyStripe());
  }

  private boolean isOverdue(long sinceNanos, long stripes) {
    return hasLasted(sinceNanos) && hasLasted(memberships.firstLeaseEndNanos(stripes));
  }

  public long nowNanos() {
    return clock.getAsLong();
  }

  /** Returns whether the time limit has passed since then, in an outage or not. */
  public boolean hasLasted(long sinceNanos) {
    return clock.getAsLong() - sinceNanos >= limitNanos;
  }
}
