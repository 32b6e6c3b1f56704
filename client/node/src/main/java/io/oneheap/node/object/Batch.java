package io.oneheap.node.object;

import io.oneheap.HeapException;
import io.oneheap.protocol.Exposures;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A published batch's fate, which the threads that wrote it or depend on it wait for. */
public final class Batch {
  /** Stands for the stripe of a batch that has a part on each of several. */
  public static final int SEVERAL = -1;

  /** Orders all of a node's batches. Unlike the number, it does not restart at a new join. */
  final long order;

  /** The stripe that the batch lies wholly on, or {@link #SEVERAL}. */
  public final int stripe;

  /** Its number on that stripe, unless it {@link #isTurnedAway}. */
  public final long number;

  /** Once it is known to be saved: its stamp, or a later one if that was lost with a connection. */
  public long stamp;

  /** Stands for its strand, which sees it whatever it has read. */
  public @Nullable Object author;

  /** The ids of the locks that its thread held, for errors. */
  public long[] locks = {};

  /** Stands for the strands whose task it was. */
  public List<?> parents = List.of();

  /** The ids of the write locks that its thread, or those parents, held. */
  public List<Long> writeLocks = List.of();

  /** What it depends on, until it is settled. */
  public Dependencies dependencies = Dependencies.NONE;

  /** Whether it saves the calls that its node has served. */
  public boolean isRun;

  /** Whether its stripe has refused it as one to send again. */
  public boolean isTurnedAway;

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
  private @Nullable List<Waiter> waiters;
  private final List<Lock> leftLocks = new ArrayList<>(1);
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

  public boolean isSettled() {
    return settled;
  }

  /** Returns why the batch is not known to be saved, once it is settled or doomed. */
  public @Nullable Supplier<HeapException> failure() {
    return failure;
  }

  public void wakeWhenSettled(Waiter waiter) {
    if (waiters == null) {
      waiters = new ArrayList<>(1);
    }
    if (!waiters.contains(waiter)) {
      waiters.add(waiter);
    }
  }

  /** Keeps a lock on this node, and closed to further threads, until the batch is settled. */
  public void pin(Lock lock) {
    if (pinned.isEmpty()) {
      pinned = new ArrayList<>(2);
    }
    pinned.add(lock);
    lock.pins++;
    lock.handle.disturb();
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
    if (pinnedByReaders.isEmpty()) {
      pinnedByReaders = new ArrayList<>(2);
    }
    pinnedByReaders.add(lock);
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
    leftLocks.add(lock);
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
    for (Lock lock : leftLocks) {
      lock.expose(exposedAt, stamp);
      Batch awaited = lock.dependencies().newestUnsettled();
      if (awaited == null) {
        lock.handedOnAt = Math.max(lock.handedOnAt, settledAt);
        lock.dependencies(Dependencies.NONE);
      } else if (awaited.order < order) { // Another stripe is slower.
        awaited.leftBehind(lock);
      }
    }
    leftLocks.clear();
    if (waiters != null) {
      waiters.forEach(Waiter::wake);
      waiters = null;
    }
  }
}
