package io.oneheap.node;

import io.oneheap.HeapException;
import io.oneheap.NodeStatistics;
import io.oneheap.UnlockedWriteException;
import io.oneheap.UnshareableException;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Refusal;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a thread may do with the heap, as a state machine with no threads or I/O. Its owner makes
 * one call at a time, calls {@link #tick} every {@link #TICK_NANOS}, and calls {@link #flush} after
 * each tick, after each event from the network, and whenever {@link #isUnflushed}.
 *
 * <p>No call blocks. One that returns false or null must be repeated, with the same arguments,
 * after the strand's next wake-up, and the strand must make no other call meanwhile. Wake-ups may
 * be spurious, and must not call back into the core.
 */
public final class NodeCore {
  public static final long TICK_NANOS = 25_000_000;

  private final NodeSettings settings;
  private final Incarnation node;

  public NodeCore(NodeSettings settings, Environment environment) {
    this.settings = settings;
    this.node = new Incarnation(settings, environment);
  }

  public Strand newStrand(Runnable wake) {
    return new Strand(wake);
  }

  public Handle handle(long id) {
    return node.cache.handle(id);
  }

  /** Makes a new object, which the first batch that refers to it will create. */
  public Handle create(long id, int type, Slots image) {
    Handle handle = Handle.create(id, type);
    handle.define(image);
    return handle;
  }

  /** Returns one version of the object as this strand sees it. */
  public @Nullable Slots read(Strand strand, Handle handle) {
    Slots base = readBeneathDraft(strand, handle);
    Edit draft = strand.drafts.get(handle);
    return base == null || draft == null ? base : draft.over(base);
  }

  public boolean set(Strand strand, Handle handle, int slot, @Nullable Object value) {
    Edit draft = draft(strand, handle, slot + 1L);
    if (draft != null) {
      draft.set(slot, value);
    }
    return draft != null;
  }

  public boolean splice(Strand strand, Handle handle, int index, int removed, int inserted) {
    Edit draft = draft(strand, handle, Math.max(removed, (long) index + inserted));
    if (draft != null) {
      draft.splice(index, removed, inserted);
    }
    return draft != null;
  }

  public boolean acquire(Strand strand, Handle handle, Mode mode) {
    Strand.Hold hold = strand.holdOn(handle);
    if (hold != null) {
      if (!hold.mode.covers(mode)) {
        throw new UnshareableException(
            "The thread holds this shared lock for reading, and would wait for itself to write."
                + " Release it first.");
      }
      hold.depth++;
      return true;
    }
    try {
      return finish(strand, mayGoOn(strand) && enter(strand, handle, mode));
    } catch (HeapException e) {
      node.locks.stopWaiting(strand, handle);
      throw e;
    }
  }

  /** Takes a lock only if that needs no waiting. Unlike other calls, it need not be repeated. */
  public boolean tryAcquire(Strand strand, Handle handle, Mode mode) {
    if (strand.holds(handle)) {
      return acquire(strand, handle, mode);
    }
    return mayGoOn(strand)
        && node.locks.isFreeFor(strand, handle, mode)
        && enter(strand, handle, mode);
  }

  /**
   * Leaves a lock. Leaving a write lock publishes the strand's drafts, hands the lock on at once,
   * and completes when all that the strand wrote or depends on is saved. The lock is let go even if
   * this throws.
   */
  public boolean release(Strand strand, Handle handle) {
    if (!strand.awaitingResult) {
      Strand.Hold hold = held(strand, handle);
      if (hold.depth > 1) {
        hold.depth--;
        return true;
      }
      // An enclosing lock's release vouches for what was read under a read lock.
      boolean vouches = hold.mode == Mode.WRITE || strand.holdCount() == 1;
      try {
        if (vouches && !finish(strand, mayGoOn(strand) && publish(strand, hold.mode))) {
          return false;
        }
      } catch (HeapException e) {
        node.locks.exit(strand, hold);
        endSectionIfLast(strand);
        throw e;
      }
      node.locks.exit(strand, hold);
      if (!vouches) {
        return true;
      }
    }
    return awaitResult(strand);
  }

  /** Returns up to {@code limit} of a concurrent map's buckets, as saved. */
  public @Nullable Page scan(Strand strand, Handle map, long afterBucket, int limit) {
    try {
      Page page = mayGoOn(strand) ? node.scans.scan(strand, map, afterBucket, limit) : null;
      finish(strand, page != null);
      return page;
    } catch (HeapException e) {
      node.scans.stopWaiting(strand);
      throw e;
    }
  }

  public void prefetch(List<Handle> handles) {
    node.copies.fetch(handles);
  }

  /** Asks for a grant without waiting for it. */
  public void request(Handle handle, Mode mode) {
    node.cache.use(handle);
    node.locks.request(handle, mode);
  }

  public long fencingToken(Strand strand, Handle handle) {
    long token = held(strand, handle).lock.token;
    throwIfFailed(strand); // The lock may have been lost and granted again, with a newer token.
    return token;
  }

  /** Returns whether the node has joined and its lease is good now. */
  public boolean hasLease() {
    return node.lease.isValid();
  }

  /** Says what is known of each server, for an error message. */
  public String describeServers() {
    return node.link.describe();
  }

  public NodeStatistics statistics() {
    return new NodeStatistics(
        node.locks.writeAcquisitions(),
        node.locks.writeGrants(),
        node.batches.published(),
        node.copies.faults(),
        node.cache.evictions(),
        node.cache.bytes(),
        node.link.bytesSent,
        node.link.bytesReceived,
        node.link.upkeepBytesSent);
  }

  public void tick() {
    node.tick();
  }

  public boolean isUnflushed() {
    return node.link.isUnflushed();
  }

  /** Brings the cache within its bound, and sends what has gathered. */
  public void flush() {
    node.cache.trim(this::letGo);
    node.copies.sendDrops();
    node.link.flush();
  }

  /** Fails all further calls, and asks the stripe to free this node's locks at once. */
  public void leave() {
    node.leave();
  }

  /** Returns whether the node has left or been stopped, and has closed its connections. */
  public boolean isStopped() {
    return node.isStopped();
  }

  /** Stops waiting for the stripe. Calls that still wait for a result fail. */
  public void stop() {
    node.stop();
  }

  private boolean enter(Strand strand, Handle handle, Mode mode) {
    node.cache.use(handle);
    if (strand.holdCount() == 0) {
      strand.incarnation = node.id();
    }
    return node.locks.enter(strand, handle, mode);
  }

  private @Nullable Slots readBeneathDraft(Strand strand, Handle handle) {
    try {
      Slots version = mayGoOn(strand) ? node.copies.read(strand, handle) : null;
      if (!finish(strand, version != null)) {
        strand.fetched = null; // After a lapse it could be any age.
      }
      return version;
    } catch (HeapException e) {
      node.copies.stopWaiting(strand, handle);
      throw e;
    }
  }

  private @Nullable Edit draft(Strand strand, Handle handle, long slotsNeeded) {
    if (!strand.holdsWriteLock()) {
      throw new UnlockedWriteException(
          "A shared object was written with no shared write lock held. Put the write inside"
              + " `synchronized` on a shared object.");
    }
    if (slotsNeeded > Limits.OBJECT_SLOTS) {
      throw fail(strand, Failures.refused(Refusal.OBJECT_TOO_LARGE));
    }
    Slots base = readBeneathDraft(strand, handle);
    return base == null ? null : node.batches.draft(strand, handle, base);
  }

  private boolean publish(Strand strand, Mode mode) {
    boolean writes = mode == Mode.WRITE && !strand.drafts.isEmpty();
    if (writes && !node.batches.hasRoom(strand)) {
      return false;
    }
    if (writes && !node.batches.publish(strand)) {
      throw fail(strand, Failures.TOO_LARGE);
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
    strand.awaitingResult = false;
    node.stalls.done(strand);
    Supplier<HeapException> failure = strand.dependencies.failure();
    if (newest != null) {
      failure = strand.published ? Failures.outcomeUnknown(why()) : Failures.unavailable(why());
    } else if (failure != null && !strand.published) {
      failure = dependencyFailed(failure);
    }
    HeapException thrown = failure == null ? null : fail(strand, failure);
    endSectionIfLast(strand);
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
  private boolean mayGoOn(Strand strand) {
    throwIfFailed(strand);
    Batch owed = strand.owed;
    if (owed != null && !owed.isSettled()) {
      owed.wakeWhenSettled(strand);
      return false;
    }
    strand.owed = null;
    return node.lease.isValid();
  }

  private void throwIfFailed(Strand strand) {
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
  private boolean finish(Strand strand, boolean done) {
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
  private HeapException fail(Strand strand, Supplier<HeapException> failure) {
    node.stalls.done(strand);
    if (strand.holdCount() > 0) {
      strand.failure = failure;
    }
    return failure.get();
  }

  private void endSectionIfLast(Strand strand) {
    if (strand.holdCount() == 0) {
      node.batches.dropDrafts(strand);
      Batch newest = strand.dependencies.newestUnsettled();
      if (newest != null) {
        strand.owed = newest;
      }
      strand.dependencies = Dependencies.NONE;
      strand.failure = null;
    }
  }

  private String why() {
    return node.isLeaving()
        ? "This node has left the heap."
        : "No server has served this node for "
            + settings.timeLimit().toMillis()
            + " ms ("
            + describeServers()
            + "). Service returns by itself when enough servers do.";
  }

  private boolean letGo(Handle handle) {
    boolean idle = node.locks.letGo(handle);
    if (idle) {
      node.copies.letGo(handle);
    }
    return idle;
  }

  private static Strand.Hold held(Strand strand, Handle handle) {
    Strand.Hold hold = strand.holdOn(handle);
    if (hold == null) {
      throw new IllegalMonitorStateException("The thread does not hold this shared lock.");
    }
    return hold;
  }
}
