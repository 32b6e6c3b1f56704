package io.oneheap.runtime.collections.buckets;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.oneheap.runtime.sharing.Shared;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Clears up after a map's writes, once those are saved. One thread serves all maps, and lasts only
 * while there is work. Thread-safe.
 */
public final class Tidier {
  /** A busy map's own writes do the work meanwhile. */
  private static final long REST_NANOS = Duration.ofMillis(50).toNanos();

  /** A lock that stays held, or an outage, must not keep the JVM from ending. */
  private static final Duration EXIT_LIMIT = Duration.ofSeconds(5);

  private static final Set<Tidier> DUE = ConcurrentHashMap.newKeySet();
  private static boolean isWorking;

  private final Runnable round;
  private final BooleanSupplier isDone;

  Tidier(Runnable round, BooleanSupplier isDone) {
    this.round = round;
    this.isDone = isDone;
  }

  /** Has rounds run until all is done. */
  void start() {
    DUE.add(this);
    startWorker();
  }

  private static synchronized void startWorker() {
    if (!isWorking) {
      isWorking = Shared.node().health().lastingThread("oneheap-tidier", Tidier::work).tryStart();
    }
  }

  private static synchronized boolean goesOn() {
    isWorking = !DUE.isEmpty() && !Shared.node().health().hasLeft();
    Tidier.class.notifyAll();
    return isWorking;
  }

  private static void work() {
    while (goesOn()) {
      LockSupport.parkNanos(REST_NANOS);
      DUE.forEach(Tidier::runRound);
    }
  }

  private void runRound() {
    DUE.remove(this);
    round.run();
    if (!isDone.getAsBoolean()) {
      DUE.add(this);
    }
  }

  /** Waits a while for the work that is left, before the node leaves the heap. */
  public static synchronized void finish() {
    if (!DUE.isEmpty()) {
      startWorker();
    }
    long endNanos = System.nanoTime() + EXIT_LIMIT.toNanos();
    try {
      while (isWorking && endNanos - System.nanoTime() > 0) {
        NANOSECONDS.timedWait(Tidier.class, endNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
