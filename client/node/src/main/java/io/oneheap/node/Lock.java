package io.oneheap.node;

import io.oneheap.protocol.Mode;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One shared lock on this node: its grant, its local holders and the threads that wait for it. */
final class Lock {
  /** A turn after a recall serves at most this many of the threads that were waiting... */
  private static final int TURN_ENTRIES = 256;

  /** ...and starts no further one after this long. */
  private static final long TURN_NANOS = 5_000_000;

  /** This many of a turn's next threads are kept awake. More only fight over the processors. */
  private static final int AWAKE = 4;

  /** A running thread may pass sleeping ones this often in a row, which avoids convoys. */
  private static final int MAX_BYPASSES = 64;

  final Handle handle;
  Mode granted = Mode.NONE;
  long token;
  Mode requested = Mode.NONE;

  /** What the next holder will depend on. */
  Dependencies dependencies = Dependencies.NONE;

  /** By this count of {@link RecentChanges}, all else that was published under it was saved. */
  long handedOnAt;

  /** Whether another node is likely to want a write grant next, so it should not lie idle. */
  boolean passesOn;

  /** What the stripe lets this node keep; WRITE while there is no recall. */
  private Mode keep = Mode.WRITE;

  private boolean usedSinceGrant;

  /** The turn belongs to this many threads at the head of the queue, in any order. */
  private int turnEntries;

  private long turnEndNanos;

  /** The number of readers, or -1 for a writer. Never 0 while any strand holds the lock. */
  private int holders;

  private int bypasses;
  private @Nullable ArrayDeque<Strand> queue;

  /** Whether the queue may hold a strand that waits only for messages. */
  private boolean probed;

  Lock(Handle handle) {
    this.handle = handle;
  }

  boolean isHeld() {
    return holders != 0;
  }

  boolean isInUse() {
    return isHeld() || queue != null || requested != Mode.NONE;
  }

  @Nullable Strand next() {
    return queue == null ? null : queue.peek();
  }

  Iterable<Strand> waiters() {
    return queue == null ? List.of() : queue;
  }

  /**
   * Returns whether a local thread that holds the lock, or is ahead in the queue, is in the way.
   */
  boolean isUsedAgainst(Strand strand, Mode mode) {
    if (mayEnter(strand, mode)) {
      return false;
    }
    for (Strand ahead : waiters()) {
      if (ahead == strand) {
        break;
      } else if (mode == Mode.WRITE || ahead.queuedFor == Mode.WRITE) {
        return true;
      }
    }
    return isHeld() && (mode == Mode.WRITE || holders < 0 || isRecalled());
  }

  boolean isAwaitedForWriting() {
    return queue != null && queue.stream().anyMatch(waiter -> waiter.queuedFor == Mode.WRITE);
  }

  void enqueue(Strand strand, Mode mode) {
    if (strand.queuedFor == Mode.NONE) {
      if (queue == null) {
        queue = new ArrayDeque<>(4);
      }
      strand.queuedFor = mode;
      queue.add(strand);
      probed |= strand.probes;
    }
  }

  void dequeue(Strand strand) {
    if (queue != null && strand.queuedFor != Mode.NONE) {
      turnEntries -= isAmongFirst(turnEntries, strand) ? 1 : 0;
      strand.roused = false;
      strand.standsBy = false;
      strand.queuedFor = Mode.NONE;
      queue.remove(strand);
      if (queue.isEmpty()) {
        queue = null;
        probed = false;
      }
    }
  }

  /** Wakes those that wait only for messages, if a local thread has since got in their way. */
  void wakeBlockedProbers() {
    if (probed) {
      for (Strand waiter : waiters()) {
        if (waiter.probes && isUsedAgainst(waiter, waiter.queuedFor)) {
          waiter.wake();
        }
      }
    }
  }

  boolean mayEnter(Strand strand, Mode mode) {
    if (!granted.covers(mode) || (mode == Mode.WRITE ? holders != 0 : holders < 0)) {
      return false;
    }
    return (queue == null || strand == next() || bypasses < MAX_BYPASSES)
        && (!isRecalled() || isAmongFirst(turnEntries, strand));
  }

  /** Returns whether a queued strand may well have the lock sooner than it could sleep and wake. */
  boolean isAboutToServe(Strand strand) {
    return granted.covers(strand.queuedFor) && isAmongFirst(Math.min(AWAKE, turnEntries), strand);
  }

  /** Returns whether more threads will use the lock before it leaves. */
  boolean isInMidTurn() {
    return isRecalled() && turnEntries > 0;
  }

  /**
   * Waking a thread takes far longer than most sections, so it starts ahead of time. A free lock is
   * also offered to a thread that stands by, in case the first in the queue is still waking.
   */
  void wakeAhead() {
    if (queue == null || granted == Mode.NONE) {
      return;
    }
    boolean free = !isHeld();
    int left = Math.min(AWAKE, turnEntries);
    for (Strand waiter : queue) {
      if (left-- == 0) {
        break;
      } else if (!waiter.roused || (free && waiter.standsBy)) {
        free &= !waiter.standsBy;
        waiter.roused = true;
        waiter.wake();
      }
    }
  }

  private boolean isAmongFirst(int count, Strand strand) {
    int left = count;
    for (Strand waiter : waiters()) {
      if (left-- == 0 || waiter == strand) {
        return left >= 0;
      }
    }
    return false;
  }

  void enter(Strand strand, Mode mode) {
    bypasses = queue == null || strand == next() ? 0 : bypasses + 1;
    dequeue(strand);
    holders = mode == Mode.WRITE ? -1 : holders + 1;
    usedSinceGrant = true;
  }

  /** Turns the writer into the only reader. */
  void downgrade() {
    holders = 1;
  }

  void exit() {
    holders = Math.max(0, holders - 1);
  }

  void grant(Mode mode, long newToken, long nowNanos) {
    granted = mode;
    token = newToken;
    usedSinceGrant = false;
    if (mode.covers(requested)) {
      requested = Mode.NONE;
    }
    startTurn(nowNanos);
  }

  void recall(Mode mode, long nowNanos) {
    if (!isRecalled()) {
      startTurn(nowNanos);
    }
    if (mode == Mode.WRITE || (!mode.covers(granted) && keep.covers(mode))) {
      keep = mode;
    }
  }

  boolean isRecalled() {
    return keep != Mode.WRITE;
  }

  /** Ends the turn if it is over. Returns what to keep if the grant must go back now. */
  @Nullable Mode dueBack(long nowNanos) {
    Strand next = next();
    boolean inTime = !usedSinceGrant || nowNanos - turnEndNanos < 0;
    if (next == null || !granted.covers(next.queuedFor) || !inTime) {
      turnEntries = 0;
    }
    return turnEntries == 0 && (holders == 0 || (holders > 0 && keep == Mode.READ)) ? keep : null;
  }

  /** Returns whether the grant has done what it came for, and had better not await a recall. */
  boolean isSpent() {
    return passesOn && granted == Mode.WRITE && usedSinceGrant && !isInUse();
  }

  /** Notes that the grant is now only {@code kept}. */
  void reduce(Mode kept) {
    granted = kept;
    passesOn = false;
    keep = Mode.WRITE;
    if (kept == Mode.NONE) {
      dependencies = Dependencies.NONE;
    }
  }

  private void startTurn(long nowNanos) {
    turnEntries = queue == null ? 0 : Math.min(TURN_ENTRIES, queue.size());
    turnEndNanos = nowNanos + TURN_NANOS;
  }
}
