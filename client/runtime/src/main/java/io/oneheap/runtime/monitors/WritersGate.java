package io.oneheap.runtime.monitors;

import io.oneheap.UnshareableException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.monitors.HeapLock.Attempt;
import io.oneheap.runtime.sharing.Shared;
import org.jspecify.annotations.Nullable;

/**
 * Takes a read-write lock for writing: first its gate, and then the lock.
 *
 * <p>An atomic body keeps a read lock under which it has written, so that no writer misses its
 * changes. To write, it trades that for the gate, which keeps writers out too. A writer may have
 * the gate already, and be waiting for the body. So the body takes a third lock, the <i>right of
 * way</i>, and a writer that finds that taken lets the gate go.
 */
final class WritersGate {
  /** A thread that keeps the gate for this long is taken to be waiting for the body. */
  private static final int STUCK_SECONDS = 5;

  private final Node node = Shared.node();
  private final Strand strand = node.strand();
  private final Handle gate;
  private final Handle lock;
  private boolean givesWay;
  private @Nullable Strand claimant;

  WritersGate(Handle gate, Handle lock) {
    this.gate = gate;
    this.lock = lock;
  }

  <E extends Exception> boolean takeBoth(Attempt<E> attempt) throws E {
    if (!tradeKeptReadLock(attempt)) {
      return false;
    }
    try {
      do {
        givesWay = false;
        if (attempt.take(node, strand, gate, Mode.WRITE) && takeLockOrLeaveGate(attempt)) {
          return true;
        }
      } while (givesWay && Apart.pass(rightOfWay(), Mode.READ, attempt));
      return false;
    } finally {
      if (claimant != null) {
        Apart.leave(claimant, nextTurn());
      }
    }
  }

  /** Keeps a further body from reading ahead of a writer that has given way, which might starve. */
  <E extends Exception> boolean awaitPassedWriter(Attempt<E> attempt) throws E {
    return strand.holds(lock)
        || strand.holds(gate)
        || strand.isInSnapshot()
        || Apart.pass(nextTurn(), Mode.READ, attempt);
  }

  private <E extends Exception> boolean takeLockOrLeaveGate(Attempt<E> attempt) throws E {
    boolean taken = false;
    try {
      strand.locks().giveWayIf(this::mustGiveWay);
      taken = attempt.take(node, strand, lock, Mode.WRITE);
      return taken;
    } finally {
      strand.locks().giveWayIf(null);
      if (!taken) {
        node.releaseUnchanged(strand, gate); // An atomic body must not keep it.
      }
    }
  }

  private boolean mustGiveWay() {
    givesWay =
        !strand.locks().keep(gate)
            && !node.lookUps.hasUncontestedGrant(gate, Mode.WRITE)
            && !Apart.<RuntimeException>pass(rightOfWay(), Mode.READ, HeapLock.unlessUsed());
    if (givesWay && (claimant == null || !claimant.holds(nextTurn()))) {
      claimant = node.newStrand();
      Apart.run(claimant, other -> node.acquireUnlessUsed(other, nextTurn(), Mode.WRITE));
    }
    return givesWay;
  }

  /** Returns false if the attempt gives up. The body then still has its read lock. */
  <E extends Exception> boolean tradeKeptReadLock(Attempt<E> attempt) throws E {
    if (!strand.onlyKeepsReadLock(lock)) {
      return true;
    }
    Strand holder = node.newStrand();
    Handle rightOfWay = rightOfWay();
    try {
      if (Boolean.TRUE.equals(
              Apart.<Boolean, E>run(holder, other -> take(other, rightOfWay, attempt)))
          && take(strand, gate, attempt)) {
        node.blocks.keepInstead(strand, gate, lock);
        return true;
      }
    } finally {
      Apart.leave(holder, rightOfWay);
    }
    if (strand.hasTimeLimit()
        || (strand.patience() != null && Thread.currentThread().isInterrupted())) {
      return false;
    }
    throw node.fail(
        strand,
        new UnshareableException(
            "This body of heap.atomically has written under a read lock, and now asks for the"
                + " write lock. Another thread is ahead of it and cannot give way, and would miss"
                + " the body's unsaved changes. So they are dropped. List that lock in the call of"
                + " atomically."));
  }

  private <E extends Exception> boolean take(Strand taker, Handle handle, Attempt<E> attempt)
      throws E {
    return strand.hasTimeLimit()
        ? attempt.take(node, taker, handle, Mode.WRITE)
        : node.lookUps.acquireUnlessKept(taker, handle, Mode.WRITE, STUCK_SECONDS);
  }

  /** Returns the lock that a writer holds from when it has given way until it is served. */
  private Handle nextTurn() {
    return node.handle(Ids.waits(rightOfWay().id()));
  }

  /** It lies in the lock's partition, so it needs no other stripe. */
  private Handle rightOfWay() {
    return node.handle(Ids.named(Ids.of(~lock.id(), Ids.partition(lock.id()))));
  }
}
