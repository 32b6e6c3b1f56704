package io.oneheap.node.host;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Parks one virtual thread, and leaves its permit to park as the program would have it. That is far
 * cheaper than {@link Object#wait}, from which a virtual thread is woken by way of another thread.
 *
 * <p>A thread has one permit, so the program's unpark and the node's can merge. The agent therefore
 * reports each unpark of a virtual thread. One that has ended before the sleep shows in the permit,
 * and one that begins later finds this as the thread's blocker. While one is under way, the thread
 * does not park.
 */
public final class VirtualSleep {
  private static final int BUCKETS = 1 << 12;

  /** Counts the unparks that are under way, by the low bits of their threads' ids. */
  private static final AtomicIntegerArray UNPARKS = new AtomicIntegerArray(BUCKETS);

  /** Null unless the agent reports unparks. */
  private static volatile @Nullable Predicate<Thread> hasPermit;

  private final Thread sleeper = Thread.currentThread();

  /** The sleeper while it waits for a waker, then that thread while it unparks, and else null. */
  private final AtomicReference<@Nullable Thread> turn = new AtomicReference<>();

  private volatile boolean owesPermit;

  private VirtualSleep() {}

  /** Says that unparks are reported from now on, and how to see a virtual thread's permit. */
  public static void enable(Predicate<Thread> permitReader) {
    hasPermit = permitReader;
  }

  public static void beforeUnpark(Thread thread) {
    UNPARKS.incrementAndGet(bucketOf(thread));
    if (LockSupport.getBlocker(thread) instanceof VirtualSleep sleep
        && sleep.turn.get() != Thread.currentThread()) {
      sleep.owesPermit = true;
    }
  }

  public static void afterUnpark(Thread thread) {
    UNPARKS.decrementAndGet(bucketOf(thread));
  }

  @SuppressWarnings("deprecation") // threadId is newer than JDK 17.
  private static int bucketOf(Thread thread) {
    return (int) thread.getId() & (BUCKETS - 1);
  }

  /** Returns null unless the current thread gains by this. */
  static @Nullable VirtualSleep ifUseful() {
    return Carriers.unmountsInAnyWait() ? new VirtualSleep() : null;
  }

  /** Sleeps unless it is woken already. Returns false if the thread must sleep some other way. */
  boolean tryToSleep(long nanos, BooleanSupplier isWoken) {
    Predicate<Thread> permit = hasPermit;
    if (permit == null) {
      return false;
    }
    Object outer = LockSupport.getBlocker(sleeper);
    owesPermit = false;
    LockSupport.setCurrentBlocker(this);
    try {
      VarHandle.fullFence();
      if (UNPARKS.get(bucketOf(sleeper)) != 0) {
        return false;
      } else if (permit.test(sleeper)) {
        owesPermit = true;
        LockSupport.park(); // It takes the permit, and returns at once.
      }
      turn.set(sleeper);
      return isWoken.getAsBoolean() || Carriers.tryToPark(nanos);
    } finally {
      turn.set(null);
      LockSupport.setCurrentBlocker(outer);
      if (owesPermit) {
        LockSupport.unpark(sleeper);
      }
    }
  }

  /** Returns false if the thread is not parked here, or another is waking it. */
  boolean tryToWake() {
    Thread waker = Thread.currentThread();
    if (!turn.compareAndSet(sleeper, waker)) {
      return false;
    }
    try {
      LockSupport.unpark(sleeper);
    } finally {
      turn.compareAndSet(waker, null);
    }
    return true;
  }
}
