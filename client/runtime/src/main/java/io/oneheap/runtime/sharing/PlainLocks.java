package io.oneheap.runtime.sharing;

import io.oneheap.node.section.UnsharedLocks;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.spi.ExclusiveLock;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.AbstractQueuedSynchronizer.ConditionObject;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock.WriteLock;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * Adds the JDK's exclusive locks, and semaphores that serve as such, to a thread's {@link
 * UnsharedLocks}. Woven code calls this with any receiver. Not for programs.
 */
public final class PlainLocks {
  private static final Class<?> STAMPED_VIEW = new StampedLock().asWriteLock().getClass();

  /** The stamped locks that one thread has left for another. */
  private static final WeakIdentityMap<Boolean> PASSED_ON = new WeakIdentityMap<>(gone -> {});

  private record Held(Object lock, boolean hasOwner) implements UnsharedLocks.Held {
    @Override
    public boolean isLeft() {
      return !hasOwner && PASSED_ON.get(lock) != null;
    }
  }

  private PlainLocks() {}

  /** Begins a method that both acquires and releases a semaphore. Its end clears the cell. */
  public static boolean[] enter() {
    return new boolean[] {true};
  }

  /**
   * Follows a call that may have taken a lock. With a {@code result} of 0, it has not.
   *
   * @param method see {@link PlainSemaphores#acquired}
   */
  public static void tried(int result, Object lock, boolean @Nullable [] method) {
    if (result == 0) {
      return;
    } else if (lock instanceof Semaphore semaphore) {
      PlainSemaphores.acquired(semaphore, method);
    } else if (holdCount(lock) == 1) {
      ThreadLocks.current().took(new Held(lock, true));
    } else if (isStamped(lock) && PASSED_ON.get(lock) == null) {
      ThreadLocks.current().took(new Held(lock, false));
    }
  }

  /** Precedes a call that may leave a lock. */
  public static void leaves(Object lock) {
    if (lock instanceof Semaphore semaphore) {
      PlainSemaphores.releases(semaphore);
    } else if (holdCount(lock) == 1) {
      ThreadLocks.current().left(lock);
    } else if (isStamped(lock)
        && !ThreadLocks.current().left(lock)
        && (!(lock instanceof StampedLock stamped) || stamped.isWriteLocked())) {
      PASSED_ON.putIfAbsent(lock, true);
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
    if (lock instanceof ExclusiveLock) {
      return 0;
    } else if (lock instanceof ReentrantLock reentrant) {
      return reentrant.getHoldCount();
    }
    return lock instanceof WriteLock write ? write.getHoldCount() : 0;
  }

  private static boolean isStamped(Object lock) {
    return lock instanceof StampedLock || STAMPED_VIEW.isInstance(lock);
  }
}
