package io.oneheap.node;

import io.oneheap.HeapException;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Refusal;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides when a strand may go on, when its release is complete, and how its section fails. */
final class Sections {
  final TaskOrder taskOrder = new TaskOrder(this);
  private final Incarnation node;
  private final Duration timeLimit;

  Sections(Incarnation node, Duration timeLimit) {
    this.node = node;
    this.timeLimit = timeLimit;
  }

  /** Takes a lock or queues for it. The caller has checked {@link #mayGoOn}. */
  boolean enter(Strand strand, Handle handle, Mode mode) {
    node.cache.use(handle);
    if (strand.holdCount() == 0) {
      strand.incarnation = node.id();
    }
    Moments.restart(strand);
    return node.locks.enter(strand, handle, mode);
  }

  /** See {@link NodeCore#release}. */
  boolean release(Strand strand, Handle handle, boolean mayHaveWritten) {
    if (!strand.awaitingResult) {
      Strand.Hold hold = strand.requireHoldOn(handle);
      if (hold.depth > 1) {
        hold.depth--;
        return true;
      }
      Mode used = mayHaveWritten ? hold.mode : Mode.READ;
      if (used == Mode.WRITE && strand.isAtomic()) {
        strand.keptLocks.add(handle);
        return true;
      }
      // An enclosing lock's release vouches for what was read under a read lock.
      boolean vouches = used == Mode.WRITE || strand.holdCount() == 1;
      boolean wrote = mayHaveWritten && strand.hasWrittenUnder(hold);
      try {
        if (vouches && !finish(strand, mayGoOn(strand) && publish(strand, handle, wrote))) {
          return false;
        }
      } catch (HeapException e) {
        node.locks.exit(strand, hold);
        endIfLast(strand);
        throw e;
      }
      node.locks.exit(strand, hold);
      Batch newest = hold.lock.dependencies.newestUnsettled();
      if (newest != null) {
        newest.leftBehind(hold.lock);
      }
      if (!vouches) {
        return true;
      }
    }
    return awaitResult(strand);
  }

  /** See {@link NodeCore#downgrade}. */
  boolean downgrade(Strand strand, Handle handle) {
    if (!strand.awaitingResult) {
      Strand.Hold hold = strand.requireHoldOn(handle);
      try {
        boolean wrote = strand.hasWrittenUnder(hold);
        if (!finish(strand, mayGoOn(strand) && publish(strand, handle, wrote))) {
          return false;
        }
      } catch (HeapException e) {
        hold.depth--;
        throw e;
      }
      hold.depth--;
      node.locks.downgrade(strand, hold);
    }
    return awaitResult(strand);
  }

  /** Publishes and waits as a release does, but leaves no lock. */
  boolean saveAll(Strand strand) {
    return (strand.awaitingResult || finish(strand, mayGoOn(strand) && publish(strand, null, true)))
        && awaitResult(strand);
  }

  /** The body of a delegated method that waited for another lock would hold up every caller. */
  void requireMayTake(Strand strand, Handle handle) {
    if (strand.body != null && !Objects.equals(handle, strand.bodyLock)) {
      throw fail(strand, Failures.lockInBody(strand.body));
    }
  }

  private boolean publish(Strand strand, @Nullable Handle leaving, boolean wrote) {
    boolean writes = wrote && strand.hasDrafts();
    HeapException refusal = strand.writes().refusal();
    if (writes && refusal != null) {
      throw fail(strand, Failures.like(refusal));
    }
    // A delegated call leaves no lock, and its arguments take effect like writes.
    if ((writes || leaving == null) && !taskOrder.mayPublish(strand)) {
      return false;
    }
    if (writes && !node.batches.isReady(strand)) {
      return false;
    }
    if (writes && leaving != null) {
      PartlySaved.publishing(node.link, strand, leaving);
    }
    Supplier<HeapException> refused = writes ? node.batches.publish(strand) : null;
    if (refused != null) {
      throw fail(strand, refused);
    }
    if (writes) {
      taskOrder.published(strand);
    }
    strand.published = writes;
    return true;
  }

  private boolean awaitResult(Strand strand) {
    Batch newest = strand.dependencies.newestUnsettled();
    if (newest != null && !node.isStopped() && node.stalls.mayWait(strand)) {
      newest.wakeWhenSettled(strand);
      strand.awaitingResult = true;
      return false;
    }
    if (strand.awaitingResult) {
      Moments.restart(strand); // It must see what it has waited for.
    }
    strand.awaitingResult = false;
    node.stalls.done(strand);
    Supplier<HeapException> failure = strand.dependencies.failure();
    if (newest != null) {
      failure = strand.published ? Failures.outcomeUnknown(why()) : Failures.unavailable(why());
    } else if (failure != null && !strand.published) {
      failure = dependencyFailed(failure);
    }
    HeapException thrown = failure == null ? null : fail(strand, failure);
    endIfLast(strand);
    if (thrown != null) {
      throw thrown;
    }
    return true;
  }

  /** Another thread's batch failed. This thread's own outcome is known: nothing is saved. */
  private static Supplier<HeapException> dependencyFailed(Supplier<HeapException> cause) {
    boolean leaseLost = cause == Failures.EXPIRED || cause == Failures.FORGOTTEN;
    return leaseLost ? Failures.EXPIRED : Failures.refused(Refusal.DEPENDS_ON_REFUSED);
  }

  /** Returns whether the strand may rely on this node's grants and copies now. */
  boolean mayGoOn(Strand strand) {
    throwIfFailed(strand);
    Batch owed = strand.owed;
    if (owed != null && !owed.isSettled()) {
      owed.wakeWhenSettled(strand);
      return false;
    } else if (owed != null) {
      strand.owed = null;
      Moments.restart(strand);
    }
    return node.lease.isValid();
  }

  void throwIfFailed(Strand strand) {
    if (strand.failure != null) {
      throw fail(strand, strand.failure);
    } else if (node.isLeaving()) {
      throw fail(strand, Failures.unavailable(why()));
    } else if (strand.holdCount() > 0 && strand.incarnation != node.id()) {
      throw fail(strand, Failures.EXPIRED);
    }
    Supplier<HeapException> inherited = strand.dependencies.failure();
    if (inherited != null) {
      throw fail(strand, dependencyFailed(inherited));
    }
  }

  /** Ends a call that is done, or lets it wait within the time limit. */
  boolean finish(Strand strand, boolean done) {
    if (done) {
      node.stalls.done(strand);
    } else if (!node.stalls.mayWait(strand)) {
      throw fail(strand, Failures.unavailable(why()));
    }
    return done;
  }

  /**
   * Fails the call and the rest of its section. Otherwise the releases that the exception unwinds
   * would publish half of the thread's work, or hide this failure behind one of their own.
   */
  HeapException fail(Strand strand, Supplier<HeapException> failure) {
    node.stalls.done(strand);
    if (strand.holdCount() > 0) {
      strand.failure = failure;
    } else if (strand.dependencies.failure() != null) {
      // Only a task has dependencies with no lock. It is told once.
      strand.dependencies = Dependencies.NONE;
    }
    return failure.get();
  }

  private void endIfLast(Strand strand) {
    if (strand.holdCount() == 0) {
      TaskOrder.endSection(strand);
      node.batches.dropDrafts(strand);
      Batch newest = strand.dependencies.newestUnsettled();
      if (newest != null) {
        strand.owed = newest;
      }
      strand.dependencies = Dependencies.NONE;
      strand.failure = null;
      strand.writes().refusal(null);
    }
  }

  String why() {
    return node.isLeaving()
        ? "This node has left the heap."
        : "No server has served this node for "
            + timeLimit.toMillis()
            + " ms ("
            + node.link.describe()
            + "). Service returns by itself when enough servers do.";
  }
}
