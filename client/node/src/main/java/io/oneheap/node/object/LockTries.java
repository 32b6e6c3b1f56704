package io.oneheap.node.object;

import io.oneheap.protocol.Mode;

/**
 * The rules by which a try of a {@link Lock} fails. Only a thread that is inside, or whose turn it
 * is, makes it fail. One that is merely queued may yet give up. They need the mutex.
 */
public final class LockTries {
  private LockTries() {}

  /** Returns whether a thread of this node is in the way. */
  public static boolean isUsedAgainst(Lock lock, Waiter waiter, Mode mode) {
    if (!lock.isHeld() || lock.mayEnter(waiter, mode)) {
      return false;
    }
    return mode == Mode.WRITE
        || lock.holders() < 0
        || (!waiter.passesWriters() && (lock.isRecalled() || hasWriterAhead(lock, waiter)));
  }

  private static boolean hasWriterAhead(Lock lock, Waiter waiter) {
    for (Waiter ahead : lock.waiters()) {
      if (ahead == waiter || ahead.queuedFor == Mode.WRITE) {
        return ahead != waiter;
      }
    }
    return false;
  }

  /** Tells each queued try in whose way a local thread has got. Returns whether there is one. */
  public static boolean failBlocked(Lock lock) {
    boolean failsAny = false;
    for (Waiter queued : lock.waiters()) {
      if (queued.probes && isUsedAgainst(lock, queued, queued.queuedFor)) {
        failsAny = true;
        queued.heardBusy = true; // That thread may have left by the time this one wakes.
        queued.wake();
      }
    }
    return failsAny;
  }

  /** Returns whether threads, and not only unsaved batches, keep a recalled grant here. */
  public static boolean isKeptByThreads(Lock lock) {
    if (!lock.isRecalled()) {
      return false;
    }
    int left = lock.turnEntries();
    for (Waiter queued : lock.waiters()) {
      if (left-- > 0 && !queued.onlyLooks()) {
        return true;
      }
    }
    return lock.holders() < 0 || (lock.holders() > 0 && lock.isRecalledForWriter());
  }

  /** Returns whether only readers use a recalled write grant, so that others could read too. */
  public static boolean mayShare(Lock lock) {
    return lock.granted() == Mode.WRITE
        && lock.isRecalled()
        && lock.holders() > 0
        && lock.pins == 0
        && lock.reservation == null
        && !lock.isKept();
  }

  /** Returns whether a writer is inside, or is about to be. */
  public static boolean isKeptByWriter(Lock lock) {
    Waiter next = lock.next();
    return lock.holders() < 0
        || (lock.granted() == Mode.WRITE
            && lock.isInMidTurn()
            && !lock.isHeld()
            && next != null
            && next.queuedFor == Mode.WRITE);
  }
}
