package io.oneheap.node.host;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * The lock under which a node's core runs. It is held for a microsecond or two, and sleeping for it
 * costs tens, so a thread spins first. A longer wait mostly means that the holder has no processor.
 *
 * <p>On a quiet node a waiting thread then yields and polls, which costs the holder nothing. On a
 * busy one each yield would put it behind all that can run, for milliseconds and perhaps with a
 * shared lock. So there it sleeps until it is woken.
 *
 * <p>Virtual threads always poll. In a queue, one with no carrier would hold up those behind it,
 * which may be the ones that have the carriers. For the same reason sleepers share no monitor,
 * since virtual threads wake them.
 */
final class Mutex {
  private static final int SPINS = 200;
  private static final int BRIEF_SPINS = 20;
  private static final int YIELDS = 20;
  private static final long FIRST_NAP_NANOS = 50_000;
  private static final long LONGEST_NAP_NANOS = 4_000_000;

  /** How long a virtual thread spins to keep its carrier. Getting one back can take far longer. */
  private static final long CARRIER_SPIN_NANOS = 2_000_000;

  private final AtomicBoolean held = new AtomicBoolean();
  private final Queue<Parker> networkSleepers = new ConcurrentLinkedQueue<>();
  private final Queue<Parker> otherSleepers = new ConcurrentLinkedQueue<>();
  private final long longestSleepMillis;
  private volatile boolean isNodeBusy;

  /** Set once the network thread has waited long. It renews the lease, and so must not starve. */
  private volatile boolean isReserved;

  /** Set once that spin has been in vain. The holder may need a carrier, so no others spin. */
  private volatile boolean isHeldLong;

  /** A sleeper looks again after this long, in case an error has cut its waker short. */
  Mutex(long longestSleepMillis) {
    this.longestSleepMillis = longestSleepMillis;
  }

  Mutex() {
    this(TimeUnit.NANOSECONDS.toMillis(LONGEST_NAP_NANOS));
  }

  void setNodeBusy(boolean isBusy) {
    if (isNodeBusy != isBusy) {
      isNodeBusy = isBusy;
    }
  }

  void lock() {
    if (!tryLock(false) && !(Carriers.unmountsInAnyWait() && spinOnCarrier())) {
      await(false);
      isHeldLong = false;
    }
  }

  /** Takes the lock for the network thread, which after a long wait goes ahead of the others. */
  void lockFirst() {
    if (!tryLock(true)) {
      try {
        await(true);
      } finally {
        isReserved = false;
      }
    }
  }

  /** Takes the lock even if the network thread is waiting for it. */
  boolean lockIfFree() {
    return tryLock(true);
  }

  /** Waits for about as long as a holder takes that has a processor. */
  boolean lockIfFreeSoon() {
    for (int tries = 0; tries < BRIEF_SPINS; tries++) {
      if (tryLock(false)) {
        return true;
      }
      Thread.onSpinWait();
    }
    return false;
  }

  /** It is a full fence, since a look for queued calls follows. */
  void unlock() {
    held.set(false);
  }

  /** Must follow each {@link #unlock}. The woken thread may displace this one. */
  void wakeNext() {
    Parker network = networkSleepers.poll();
    Parker next = network != null ? network : otherSleepers.poll();
    if (next != null) {
      next.wake(); // That one wakes the next as it lets go.
    }
  }

  private boolean spinOnCarrier() {
    long start = System.nanoTime();
    while (!isHeldLong) {
      if (tryLock(false)) {
        return true;
      } else if (System.nanoTime() - start > CARRIER_SPIN_NANOS) {
        isHeldLong = true;
      }
      Thread.onSpinWait();
    }
    return false;
  }

  private void await(boolean first) {
    boolean interrupted = false;
    boolean napped = false;
    long napNanos = FIRST_NAP_NANOS;
    for (long tries = 0; !tryLock(first); tries++) {
      if (tries < SPINS) {
        Thread.onSpinWait();
      } else if (isNodeBusy && !Carriers.isVirtual()) {
        interrupted |= Thread.interrupted();
        sleep(first);
      } else if (tries < SPINS + YIELDS) {
        Carriers.giveWay();
      } else {
        if (first) {
          isReserved = true;
        }
        Carriers.nap(napNanos);
        napped = true;
        napNanos = first ? napNanos : Math.min(2 * napNanos, LONGEST_NAP_NANOS);
        interrupted |= Thread.interrupted();
      }
    }
    if (napped) {
      LockSupport.unpark(Thread.currentThread()); // A nap may have used up the program's permit.
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void sleep(boolean first) {
    Queue<Parker> sleepers = first ? networkSleepers : otherSleepers;
    if (first) {
      isReserved = true;
    }
    Parker own = new Parker();
    sleepers.add(own);
    if (held.get() || (!first && isReserved)) {
      own.sleep(TimeUnit.MILLISECONDS.toNanos(longestSleepMillis));
    }
    sleepers.remove(own);
  }

  private boolean tryLock(boolean first) {
    return (first || !isReserved) && !held.get() && held.compareAndSet(false, true);
  }
}
