package io.oneheap.node.object;

import io.oneheap.HeapException;
import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.OutOfLine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A published batch's fate, which the threads that wrote it or depend on it wait for. */
@OutOfLine
public final class Batch {
  /** Stands for the stripe of a batch that has a part on each of several. */
  public static final int SEVERAL = -1;

  /**
   * A table by unsettled batch keeps this much room, or it would shrink and grow with each save.
   */
  public static final int OFTEN_UNSETTLED = 128;

  private static final long[] NO_LOCKS = {};

  /** Orders all of a node's batches. Unlike the number, it does not restart at a new join. */
  final long order;

  /** The stripe that the batch lies wholly on, or {@link #SEVERAL}. */
  public final int stripe;

  /** The set of the stripes that take part. */
  public long stripes;

  /** Its number on that stripe, unless it {@link #isTurnedAway}. */
  public final long number;

  /** Once it is known to be saved: its stamp, or a later one if that was lost with a connection. */
  public long stamp;

  /** If it is another node's, which has come with a grant: the stamp that it will have. Else 0. */
  public long heldStamp;

  /** Stands for its strand, which sees it whatever it has read. */
  public @Nullable Object author;

  /** The ids of the locks that its thread held, for errors. */
  public long[] locks = NO_LOCKS;

  /** Stands for the strands whose task it was. */
  public List<?> parents = List.of();

  /** The ids of the write locks that its thread, or those parents, held. */
  public List<Long> writeLocks = List.of();

  /** What it depends on, until it is settled. */
  public Dependencies dependencies = Dependencies.NONE;

  /** Whether it saves the calls that its node has served. */
  public boolean isRun;

  /** Whether it is of a section that ran without its lock, and may have had no right to write. */
  public boolean isSpeculation;

  /** Whether its stripe has refused it as one to send again. */
  public boolean isTurnedAway;

  /** Whether a stripe has refused it for a change that its writer never saw. */
  public boolean hasConflicted;

  /** When it was published, by the node's count of changes. */
  public long publishedAt;

  /** When its result came, by the node's count of changes. */
  public long settledAt;

  /** The set of stripes that have prepared their part of the present attempt. */
  public long votedStripes;

  /** From when others could know of a block that has written or seen it, while it is unsaved. */
  volatile long exposedAt = Exposures.NEVER;

  private List<Lock> pinned = List.of();
  private List<Lock> pinnedByReaders = List.of();
  private List<Cover> suspended = List.of();

  // Most batches have one waiter and one lock, and so need no lists.
  private @Nullable Waiter firstWaiter;
  private List<Waiter> laterWaiters = List.of();
  private @Nullable Lock firstLeft;
  private List<Lock> laterLeft = List.of();

  private boolean settled;
  private @Nullable Supplier<HeapException> failure;

  public Batch(long order, int stripe, long number) {
    this.order = order;
    this.stripe = stripe;
    this.number = number;
  }

  /** Returns whether a strand or one of its tasks published this. */
  public boolean isFrom(Object strand) {
    return strand.equals(author) || parents.contains(strand);
  }

  public boolean isInherited() {
    return heldStamp != 0;
  }

  public boolean isSettled() {
    return settled;
  }

  /** Returns why the batch is not known to be saved, once it is settled or doomed. */
  public @Nullable Supplier<HeapException> failure() {
    return failure;
  }

  public void wakeWhenSettled(Waiter waiter) {
    if (firstWaiter == null) {
      firstWaiter = waiter;
    } else if (firstWaiter != waiter && !laterWaiters.contains(waiter)) {
      laterWaiters = Lists.plus(laterWaiters, waiter);
    }
  }

  /** Keeps a lock on this node, and closed to further threads, until the batch is settled. */
  public void pin(Lock lock) {
    pinned = Lists.plus(pinned, lock);
    lock.closeLane();
    lock.pins++;
    lock.handle.disturb();
  }

  /** Takes back a {@link #pin}, and returns whether there was one. */
  public boolean unpin(Lock lock) {
    boolean wasPinned = pinned.contains(lock);
    if (wasPinned) {
      pinned = new ArrayList<>(pinned);
      pinned.remove(lock);
      lock.pins--;
    }
    return wasPinned;
  }

  /** Notes that this may write under a lock, in objects that have no overlay to show it. */
  public void suspendCoverOf(Lock lock) {
    suspended = Lists.plus(suspended, lock.cover());
    lock.cover().suspend();
  }

  public boolean hasPinned() {
    return !pinned.isEmpty() || !pinnedByReaders.isEmpty();
  }

  /**
   * Forgets them too. A settled batch may be remembered for long, and must keep no object alive.
   */
  public List<Lock> takePinned() {
    List<Lock> taken = pinned;
    pinned = List.of();
    return taken;
  }

  /** Keeps a lock on this node, and closed to writers, until the batch is settled. */
  void pinForReader(Lock lock) {
    pinnedByReaders = Lists.plus(pinnedByReaders, lock);
    lock.closeLane();
    lock.readerPins++;
  }

  /** Like {@link #takePinned}, for the locks that readers have pinned. */
  public List<Lock> takePinnedByReaders() {
    List<Lock> taken = pinnedByReaders;
    pinnedByReaders = List.of();
    return taken;
  }

  /** Notes a lock whose next holder would depend on this and on nothing newer. */
  void leftBehind(Lock lock) {
    if (firstLeft == null) {
      firstLeft = lock;
    } else {
      laterLeft = Lists.plus(laterLeft, lock);
    }
  }

  /** Any thread may call this. */
  synchronized void expose(long time) {
    exposedAt = Math.min(exposedAt, time);
  }

  /** Notes that the stripe is sure to refuse this batch, before it has said so. */
  public void doom(Supplier<HeapException> cause) {
    failure = cause;
  }

  public void settle(@Nullable Supplier<HeapException> cause) {
    settled = true;
    failure = cause;
    dependencies = Dependencies.NONE;
    if (!suspended.isEmpty()) {
      suspended.forEach(cover -> cover.resume(stamp));
      suspended = List.of();
    }
    if (firstLeft != null) {
      handOn(firstLeft);
      firstLeft = null;
    }
    if (!laterLeft.isEmpty()) {
      laterLeft.forEach(this::handOn);
      laterLeft = List.of();
    }
    if (firstWaiter != null) {
      firstWaiter.wake();
      firstWaiter = null;
    }
    if (!laterWaiters.isEmpty()) {
      laterWaiters.forEach(Waiter::wake);
      laterWaiters = List.of();
    }
  }

  private void handOn(Lock lock) {
    lock.expose(exposedAt, stamp);
    Batch awaited = lock.dependencies().newestUnsettled();
    if (awaited == null) {
      lock.handedOn(settledAt);
      lock.dependencies(Dependencies.NONE);
      lock.openLaneIfIdle();
    } else if (awaited.order < order) { // Another stripe is slower.
      awaited.leftBehind(lock);
    }
  }
}
