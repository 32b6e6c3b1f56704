package io.oneheap.runtime.sharing;

import io.oneheap.node.strand.UnsharedLocks;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.spi.Shareable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.AbstractQueuedSynchronizer.ConditionObject;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock.WriteLock;
import java.util.concurrent.locks.StampedLock;

/**
 * Adds the JDK's exclusive locks, and semaphores that serve as such, to a thread's {@link
 * UnsharedLocks}. Woven code calls this with any receiver. Not for programs.
 */
public final class PlainLocks {
  private static final Class<?> STAMPED_VIEW = new StampedLock().asWriteLock().getClass();

  /** Those that have had a second permit, or that one thread has left for another. */
  private static final WeakIdentityMap<Boolean> SIGNALS = new WeakIdentityMap<>(gone -> {});

  private record Held(Object lock, boolean hasOwner) implements UnsharedLocks.Held {
    @Override
    public boolean isLeft() {
      return !hasOwner && SIGNALS.get(lock) != null;
    }
  }

  private PlainLocks() {}

  /** Follows a call that may have taken a lock. With a {@code result} of 0, it has not. */
  public static void tried(int result, Object lock) {
    if (result == 0) {
      return;
    } else if (holdCount(lock) == 1) {
      ThreadLocks.current().took(new Held(lock, true));
    } else if (hasNoOwner(lock) && SIGNALS.get(lock) == null) {
      if (lock instanceof Semaphore semaphore && semaphore.availablePermits() != 0) {
        SIGNALS.putIfAbsent(lock, true);
      } else {
        ThreadLocks.current().took(new Held(lock, false));
      }
    }
  }

  /** Precedes a call that may leave a lock. */
  public static void leaves(Object lock) {
    if (holdCount(lock) == 1) {
      ThreadLocks.current().left(lock);
    } else if ((hasNoOwner(lock) || lock instanceof Semaphore)
        && !ThreadLocks.current().left(lock)
        && (!(lock instanceof StampedLock stamped) || stamped.isWriteLocked())
        && SIGNALS.get(lock) == null) {
      SIGNALS.putIfAbsent(lock, true);
    }
  }

  /** Precedes a wait for a condition. */
  public static void awaits(Object condition) {
    if (condition instanceof ConditionObject) {
      ThreadLocks.current().waitsUnderPlainLock();
    }
  }

  /** A lock that could be shared counts its own holds. */
  private static int holdCount(Object lock) {
    if (lock instanceof Shareable) {
      return 0;
    } else if (lock instanceof ReentrantLock reentrant) {
      return reentrant.getHoldCount();
    }
    return lock instanceof WriteLock write ? write.getHoldCount() : 0;
  }

  private static boolean hasNoOwner(Object lock) {
    return lock instanceof StampedLock
        || STAMPED_VIEW.isInstance(lock)
        || (lock instanceof Semaphore && Shared.handleOf(lock) == null);
  }
}
