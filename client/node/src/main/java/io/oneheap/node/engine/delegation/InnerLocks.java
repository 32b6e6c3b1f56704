package io.oneheap.node.engine.delegation;

import static java.util.Objects.requireNonNull;

import io.oneheap.HeapException;
import io.oneheap.UnshareableException;
import io.oneheap.node.engine.locks.Locks;
import io.oneheap.node.engine.sections.Sections;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Dependencies;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Hold;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.ShippedBody;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The locks that shipped bodies take. A body never waits for one: it is trapped instead. The
 * executor keeps a write lock until the run that used it has a result, so that no other thread ever
 * depends on a run. So it does a read lock under which a body has written.
 */
public final class InnerLocks {
  /** A body that takes longer may be waiting for another thread. */
  private static final long BODY_NANOS = 250_000_000;

  /** No further body starts in a run once its executor has this many locks. */
  static final int RUN_LOCKS = 256;

  private final SectionChecks checks;
  private final Locks locks;
  private final Sections sections;
  private final LongSupplier clock;

  public InnerLocks(SectionChecks checks, Locks locks, Sections sections, LongSupplier clock) {
    this.checks = checks;
    this.locks = locks;
    this.sections = sections;
    this.clock = clock;
  }

  /** Stops the strand's body, if it is in one. All that it does next throws too. */
  public void trap(Strand strand, String cause) {
    if (strand.shipped != null) {
      throw trapped(strand, cause);
    }
  }

  /** Takes a lock or traps. It returns false only to wait for the lease. */
  public boolean acquire(Strand strand, Handle lock, Mode mode) {
    if (!checks.finish(strand, checks.mayGoOn(strand))) {
      return false;
    } else if (tryAcquire(strand, lock, mode)) {
      return true;
    }
    String cause = "takes another lock that is busy or away";
    requireNonNull(strand.shipped).lacks(lock, mode, cause);
    throw trapped(strand, cause);
  }

  /** Takes a lock if it is at hand. */
  public boolean tryAcquire(Strand strand, Handle lock, Mode mode) {
    ShippedBody body = requireNonNull(strand.shipped);
    if (body.reenter(lock, mode)) {
      return true;
    } else if (strand.speculation != null) {
      throw trapped(strand, "takes another lock");
    } else if (clock.getAsLong() - body.startNanos > BODY_NANOS) {
      throw trapped(strand, "takes too long");
    } else if (strand.holds.count() > 2 * RUN_LOCKS) {
      throw trapped(strand, "takes too many locks");
    }
    Hold hold = strand.holds.on(lock);
    boolean covered = hold != null && hold.mode.covers(mode);
    if (body.callersMode(lock) != Mode.NONE || (!covered && body.isInside(lock))) {
      throw trapped(strand, "asks to write under a read lock");
    } else if (hold != null && !covered) {
      if (strand.owesWritesTo(hold)) {
        throw trapped(strand, "asks for a write lock after writing under its read lock");
      }
      exit(strand, hold);
    } else if (hold != null && isOnlyRead(strand, hold)) { // Another strand may have fetched it.
      hold.isPrograms = strand.mayOnlyRead;
      hold.writesBefore = strand.writes().count();
    }
    boolean taken = (hold != null && covered) ? reuse(hold) : enter(strand, lock, mode);
    if (taken) {
      body.took(lock, strand.mayOnlyRead);
      strand.restartMoment();
    }
    return taken;
  }

  /** A lock from an earlier run must go once it is wanted, or it would be kept for good. */
  private boolean reuse(Hold hold) {
    boolean free =
        hold.keptFor == null
            || (!hold.lock.isRecalled() && hold.lock.next() == null)
            || (hold.turnNanos > 0 && clock.getAsLong() - hold.takenOverNanos < hold.turnNanos);
    if (free) {
      hold.keptFor = null;
    }
    return free;
  }

  private boolean enter(Strand strand, Handle lock, Mode mode) {
    boolean isNew = lock.creation == Creation.PRIVATE && lock.lock == null; // It needs no grant.
    return checks.mayGoOn(strand, lock)
        && (isNew || locks.isFreeFor(strand, lock, mode))
        && sections.enter(strand, lock, mode);
  }

  public boolean release(Strand strand, Handle lock) {
    ShippedBody body = requireNonNull(strand.shipped);
    if (!body.left(lock)) {
      throw trapped(strand, "releases a lock that it did not take");
    }
    Hold hold = strand.holds.on(lock);
    if (hold != null
        && isOnlyRead(strand, hold)
        && !body.isInside(lock)
        && strand.speculation == null) {
      exit(strand, hold);
    }
    return true;
  }

  private static boolean isOnlyRead(Strand strand, Hold hold) {
    return hold.mode == Mode.READ && !strand.owesWritesTo(hold);
  }

  /**
   * Takes over the lock that was got for a call while it was set aside. Later runs may use it for
   * as long as it took to get, so that a backlog does not pay that for each short run.
   */
  void takeOver(Strand strand, Strand fetcher, long setAsideNanos) {
    if (fetcher.holds.count() > 0) {
      Hold hold = fetcher.holds.all().get(0);
      if (strand.holds.on(hold.lock.handle) == null) {
        locks.handOver(fetcher, hold, strand);
        hold.takenOverNanos = clock.getAsLong();
        hold.turnNanos = hold.takenOverNanos - setAsideNanos;
      } else {
        locks.exit(fetcher, hold);
      }
    }
  }

  /** Between runs, lets go of each inner lock whose last run has a result. */
  void releaseSettled(Strand strand) {
    List<Hold> holds = strand.holds.all();
    Batch newest = strand.dependencies.newestUnsettled();
    for (int i = holds.size() - 1; i > 0; i--) { // The first is the hot lock.
      Hold hold = holds.get(i);
      hold.keptFor = hold.keptFor == null ? newest : hold.keptFor;
      if (hold.keptFor == null || hold.keptFor.isSettled() || isOnlyRead(strand, hold)) {
        exit(strand, hold);
      }
    }
  }

  /** Keeps the stripes of the locks that only earlier runs used out of the next run's batch. */
  void releaseUnused(Strand strand) {
    List<Hold> holds = strand.holds.all();
    for (int i = holds.size() - 1; i > 0; i--) {
      Batch last = holds.get(i).keptFor;
      if (last != null && last.isSettled()) {
        exit(strand, holds.get(i));
      }
    }
  }

  /**
   * The lock's next holder must not depend on the strand's later runs. It does depend on the
   * batches that the lock came with, which a run on another stripe may have overtaken.
   */
  private void exit(Strand strand, Hold hold) {
    Dependencies runs = strand.dependencies;
    strand.readView().raiseFloor(runs.stamp());
    strand.dependencies = hold.lock.dependencies();
    locks.exit(strand, hold);
    strand.dependencies = runs;
  }

  private HeapException trapped(Strand strand, String cause) {
    ShippedBody body = requireNonNull(strand.shipped);
    body.trap = body.trap == null ? cause : body.trap;
    return checks.fail(
        strand,
        () -> new UnshareableException("This section goes back to its caller: it " + cause));
  }
}
