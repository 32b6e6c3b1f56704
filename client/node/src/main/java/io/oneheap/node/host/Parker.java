package io.oneheap.node.host;

import io.oneheap.node.object.ThreadIds;
import io.oneheap.node.section.Strand;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Puts threads to sleep while they wait for the heap, and wakes them. Thread-safe.
 *
 * <p>They sleep in {@link Object#wait}, since {@link LockSupport}'s permit is the program's: in one
 * JVM neither a monitor nor a field uses it up. Before JDK 24 a virtual thread then keeps its
 * carrier, and the JDK adds a spare one.
 */
public final class Parker {
  public static final long FOREVER = Long.MAX_VALUE;

  /** Half of those that the JDK allows. */
  private static final int MANY_CARRIERS = 128;

  private static final class Bell {
    final Thread sleeper = Thread.currentThread();
    volatile boolean rung;
    volatile boolean parks;

    @SuppressWarnings("WaitNotInLoop") // The loop is the caller's.
    synchronized void await(long nanos) {
      try {
        if (!rung) {
          wait(nanos == FOREVER ? 0 : TimeUnit.NANOSECONDS.toMillis(nanos - 1) + 1);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    void wake() {
      synchronized (this) {
        rung = true;
        notifyAll();
      }
      if (parks) {
        LockSupport.unpark(sleeper);
      }
    }
  }

  private final Map<Long, Bell> hung = new ConcurrentHashMap<>();

  /** How many virtual threads keep their carriers while they wait for a lock. */
  private final AtomicInteger keepers = new AtomicInteger();

  /** Sleeps for about this long, or until an interrupt. */
  static void pause(long nanos) {
    new Bell().await(nanos);
  }

  /** From now until {@link #takeDown}, no wake-up for this thread is lost. */
  void hang() {
    hung.computeIfAbsent(ThreadIds.current(), unused -> new Bell());
  }

  void takeDown() {
    hung.remove(ThreadIds.current());
  }

  /** Waits for the heap. It may return for no reason. */
  void sleep(long nanos) {
    Bell bell = own();
    bell.await(nanos);
    bell.rung = false;
  }

  /** Does {@link #sleep} for a strand that asks for a lock, and makes room for its holder. */
  void sleepForLock(Strand strand, long nanos) {
    if (!Carriers.mayPin()) {
      sleep(nanos);
    } else if (keepers.get() >= MANY_CARRIERS
        && strand.holds.count() == 0
        && (strand.waiter.hasCalled || LooseHolders.hasKeptLong(strand.waiter.awaited))) {
      sleepLong(nanos);
    } else {
      keepers.incrementAndGet();
      try {
        sleep(Math.min(nanos, LooseHolders.LONG_NANOS));
      } finally {
        keepers.decrementAndGet();
      }
    }
  }

  /** Waits for the program, as for an explicit lock. Thousands may, so they give up carriers. */
  void sleepLong(long nanos) {
    Bell bell = own();
    bell.parks = Carriers.unmountsOnlyByParking();
    if (!bell.parks || bell.rung || !Carriers.tryToPark(nanos)) {
      bell.await(nanos);
    }
    bell.parks = false;
    bell.rung = false;
  }

  void ring(Thread thread) {
    Bell bell = hung.get(ThreadIds.of(thread));
    if (bell != null) {
      bell.wake();
    }
  }

  void ringAll() {
    hung.values().forEach(Bell::wake);
  }

  private Bell own() {
    return Objects.requireNonNull(hung.get(ThreadIds.current()));
  }
}
