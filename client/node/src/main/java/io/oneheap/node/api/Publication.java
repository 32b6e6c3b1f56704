package io.oneheap.node.api;

import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.node.engine.commit.EncodedBatch;
import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.engine.locks.PartlySaved;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.host.StackRoom;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Failures;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import java.util.function.Supplier;

/**
 * The one way by which a thread's drafts leave it. Thread-safe.
 *
 * <p><b>Invariant:</b> a batch holds all that its thread has done so far. Some of that is buffered
 * outside the drafts, and is flushed first, in this order:
 *
 * <ol>
 *   <li>the additions that the thread has put off;
 *   <li>the unshared state of {@linkplain CommitListeners listeners}, such as a web session's
 *       copies.
 * </ol>
 *
 * <p>Afterwards the listeners hear how it went. A new buffer is flushed here, and a new exit is
 * added here. Waits, {@code atomically} and the runtime's own locks all end in {@link #release}. A
 * lane never publishes: it only encodes what has been flushed.
 */
public final class Publication {
  /** The exits by which this node sends the batch itself. The others are calls. */
  private enum Exit {
    RELEASE,
    /** It sends nothing of its own, but may end the section. */
    RELEASE_UNCHANGED,
    DOWNGRADE
  }

  private final Node node;
  private final CoreRunner runner;
  private final NodeCore core;
  private final CommitListeners listeners;
  private final LaneCalls lanes;

  Publication(Node node, CoreRunner runner, CommitListeners listeners, LaneCalls lanes) {
    this.node = node;
    this.runner = runner;
    this.listeners = listeners;
    this.lanes = lanes;
    core = runner.core();
  }

  void release(Strand strand, Handle lock) {
    leave(strand, lock, Exit.RELEASE);
  }

  void releaseUnchanged(Strand strand, Handle lock) {
    leave(strand, lock, Exit.RELEASE_UNCHANGED);
  }

  void downgrade(Strand strand, Handle lock) {
    leave(strand, lock, Exit.DOWNGRADE);
  }

  /** Gives up one hold, whatever is thrown. */
  private void leave(Strand strand, Handle lock, Exit exit) {
    boolean hadFailed = strand.section.failure != null;
    try {
      if (!strand.additions.isEmpty() && (exit == Exit.DOWNGRADE || strand.depth(lock) == 1)) {
        strand.additions.saveBeforeUnlock();
      }
      if (listeners.hear(strand) && publishes(strand, lock, exit)) {
        listeners.publishing(strand);
      }
      if (exit == Exit.RELEASE) {
        PartlySaved.locate(strand, lock);
        if (!lanes.leave(strand, lock, true)) {
          EncodedBatch prepared = lanes.prepare(strand, lock);
          runner.leave(strand, () -> core.release(strand, lock, prepared));
        }
      } else if (exit == Exit.DOWNGRADE) {
        runner.leave(strand, () -> core.downgrade(strand, lock));
      } else if (!lanes.leave(strand, lock, false)) {
        runner.leave(strand, () -> core.releaseUnchanged(strand, lock));
      }
    } catch (HeapException e) {
      throw failed(strand, e);
    } catch (Error e) {
      throw node.breakDown(e);
    } finally {
      listeners.left(strand, hadFailed);
    }
  }

  private static boolean publishes(Strand strand, Handle lock, Exit exit) {
    return switch (exit) {
      case RELEASE -> strand.wouldPublish(lock);
      case RELEASE_UNCHANGED -> false;
      case DOWNGRADE -> strand.hasDrafts() && strand.hasWrittenUnder(strand.holds.require(lock));
    };
  }

  /** See {@link NodeCore#saveInPlace}. */
  public void save(Strand strand) {
    StackRoom.forOperation();
    boolean hadFailed = strand.section.failure != null;
    try {
      strand.additions.save();
      if (runner.breakdown().hasHappened() || !core.lanes.saveNothing(strand)) {
        if (strand.hasDrafts() && !strand.isAtomic()) {
          listeners.publishing(strand);
        }
        runner.leave(strand, () -> core.saveInPlace(strand));
      }
    } catch (HeapException e) {
      throw failed(strand, e);
    } catch (Error e) {
      throw node.breakDown(e);
    } finally {
      listeners.left(strand, hadFailed);
    }
  }

  /**
   * Flushes for a section that is to run without its lock: delegated, shipped or speculated. What
   * the listeners write stays among the drafts if that comes to nothing. Returns false if the
   * section must run in place.
   */
  boolean flushForCall(Strand strand) {
    strand.noteRequest(Mode.WRITE);
    strand.additions.save();
    if (!listeners.hear(strand) || !strand.mayCallElsewhere()) {
      return true; // The core declines a call that could carry nothing.
    } else if (listeners.needOtherLocks()) {
      return false;
    }
    listeners.entering(strand, Mode.WRITE);
    boolean hadFailed = strand.section.failure != null;
    if (listeners.publishing(strand)) {
      return true;
    }
    Supplier<HeapException> refusal = strand.section.failure;
    if (refusal != null) { // Taking the lock will throw it, with no release that could tell them.
      listeners.failed(strand, refusal.get());
      listeners.left(strand, hadFailed);
    }
    return false;
  }

  /** Makes the call that {@link #flushForCall} has allowed. */
  <T> T call(Strand strand, Supplier<T> call) {
    boolean hadFailed = strand.section.failure != null;
    try {
      return call.get();
    } catch (HeapException e) {
      throw listeners.failed(strand, e);
    } finally {
      listeners.left(strand, hadFailed);
    }
  }

  /** Tells the listeners that an exit is about to throw, and returns what it must throw. */
  HeapException failed(Strand strand, HeapException failure) {
    if (failure instanceof HeapUnavailableException) {
      // After a breakdown, the core is not asked.
      return listeners.failed(strand, Failures.in(strand, failure));
    } else if (runner.breakdown().hasHappened()) {
      strand.warnParents();
    }
    return listeners.failed(strand, failure);
  }
}
