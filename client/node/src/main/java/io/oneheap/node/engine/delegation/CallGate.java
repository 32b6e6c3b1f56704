package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.engine.locks.Locks;
import io.oneheap.node.engine.locks.Occupants;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.Stalls;
import io.oneheap.node.section.Strand;

/**
 * Decides whether a thread's call leaves now, waits, or had better not be made.
 *
 * <p><b>Invariant:</b> no lack of room, move or outage sends a thread to the lock. A crowd would go
 * there together, and a lock that visits each of its nodes is too slow ever to serve them.
 */
public final class CallGate {
  final CallPlaces places;
  final Retries retries;

  private final Memberships memberships;
  private final SectionChecks checks;
  private final Stalls stalls;
  private final CallExecutors executors;
  private final Occupants occupants;
  private final LockWatches watches;

  public CallGate(
      Memberships memberships,
      SectionChecks checks,
      Stalls stalls,
      CallExecutors executors,
      Locks locks,
      Occupants occupants) {
    this.memberships = memberships;
    this.checks = checks;
    this.stalls = stalls;
    this.executors = executors;
    this.occupants = occupants;
    this.places = new CallPlaces(memberships);
    this.watches = new LockWatches(memberships, checks, stalls, locks);
    this.retries = new Retries(memberships, watches);
  }

  /** Returns whether the strand must wait before it tries again. */
  boolean isPaused(Strand strand) {
    if (!retries.isPaused(strand)) {
      return !watches.isOver(strand);
    }
    checks.throwIfFailed(strand);
    return !checks.finish(strand, false);
  }

  /** Returns whether the strand had better take the lock than make a call. */
  boolean staysHere(Strand strand, Handle lock) {
    boolean stays =
        !strand.section.isAwaitingResult()
            && (!strand.mayCallElsewhere() || executors.runsHere(lock));
    if (stays) {
      stalls.done(strand);
    }
    return stays;
  }

  /**
   * Returns false if the strand must wait for a stripe that its call would need. A run over a
   * stripe that is down, or the strand itself with the lock, would hold up all the lock's other
   * callers.
   */
  boolean areStripesUp(Strand strand, Handle lock) {
    if (!memberships.isStriped() || strand.section.isAwaitingResult()) {
      return true;
    }
    long stripes = retries.stripesOf(strand, lock);
    return (checks.mayGoOn(strand, stripes) && memberships.areServing(stripes))
        || checks.finish(strand, false);
  }

  /** Comes last before a call leaves. Returns false if the strand must wait. */
  boolean admits(Strand strand, Handle lock) {
    if (memberships.unchecked != 0
        && memberships.in(memberships.unchecked).stream()
            .anyMatch(stripe -> memberships.areServing(stripe.bit()))) {
      waitForTick(strand); // After an expiry, it is about to say which objects are gone.
      return false;
    }
    boolean isAdmitted = places.take(strand, lock) && !memberships.holdsCalls;
    if (!isAdmitted) {
      occupants.awaitsPlace(strand, lock);
      checks.finish(strand, false);
    }
    return isAdmitted;
  }

  /** Returns whether the strand has been waiting for other callers of its lock. */
  boolean isBehindCrowd(Strand strand) {
    return strand.waiter.awaitsPlace && !memberships.holdsCalls;
  }

  /** Has the strand wait a little for something that will not wake it. */
  void waitForTick(Strand strand) {
    checks.finish(strand, false);
    retries.pause(strand, 1);
  }

  /** Follows each of a strand's tries, however that has ended. */
  void afterTry(Strand strand, boolean triesAgain) {
    if (triesAgain) {
      places.giveBackUnused(strand);
    } else {
      strand.section.declines = 0;
      places.leave(strand);
      watches.leave(strand);
      occupants.stopsAwaitingPlace(strand);
    }
  }

  void tick() {
    retries.tick();
    watches.tick();
  }
}
