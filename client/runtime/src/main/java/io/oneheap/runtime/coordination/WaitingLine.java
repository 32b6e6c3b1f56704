package io.oneheap.runtime.coordination;

import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.monitors.FairLine;
import io.oneheap.runtime.monitors.Waiters;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.shipping.Traps;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's threads that wait for the same thing from a {@link Gauge}. Only the first watches it,
 * so a change wakes one thread on each node. A thread that holds shared locks stalls while any of
 * their stripes is down, and would hold up the rest. So it watches for itself, or in a fair line
 * does so once it has stalled.
 */
final class WaitingLine {
  /** Ends a wait that began before the gauge was shared. */
  private static final Object SHARED = new Object();

  private final Gauge gauge;
  private final ReentrantLock front;
  private final AtomicInteger waitingApart = new AtomicInteger();

  /** How long the first may wait before it tries again although nothing has changed. */
  private final LongSupplier patienceNanos;

  WaitingLine(Gauge gauge, boolean fair) {
    this(gauge, fair, () -> Waiters.FOREVER);
  }

  WaitingLine(Gauge gauge, boolean fair, LongSupplier patienceNanos) {
    this.patienceNanos = patienceNanos;
    this.gauge = gauge;
    this.front = new ReentrantLock(fair);
  }

  int length() {
    return front.getQueueLength() + (front.isLocked() ? 1 : 0) + waitingApart.get();
  }

  /** Repeats an attempt until it gives a result. Returns null if the time passes first. */
  <T> @Nullable T await(Supplier<@Nullable T> attempt, long limitNanos)
      throws InterruptedException {
    throwIfInterrupted();
    TimeLimit limit = TimeLimit.of(limitNanos);
    T result = front.isFair() && length() > 0 ? null : gauge.attempt(attempt, limit);
    if (result != null) {
      return result;
    }
    throwIfInterrupted();
    if (limitNanos <= 0) {
      return null;
    } else if (gauge.oneheapHandle() != null) {
      Waiters.requireAbleToWait();
    }
    if (!front.isFair() && mayStall()) {
      return watchApart(attempt, limit);
    } else if (limitNanos == Waiters.FOREVER) {
      front.lockInterruptibly();
    } else if (!front.tryLock(limit.leftNanos(), TimeUnit.NANOSECONDS)) {
      return null;
    }
    try {
      result = watch(attempt, limit, true);
    } finally {
      front.unlock();
    }
    return result != null || limit.leftNanos() <= 0 ? result : watchApart(attempt, limit);
  }

  /** Does {@link #await} in one order with the threads of all nodes, once the gauge is shared. */
  @Nullable Object awaitInTurn(Supplier<@Nullable Object> attempt, long limitNanos)
      throws InterruptedException {
    TimeLimit limit = TimeLimit.of(limitNanos);
    if (gauge.oneheapHandle() == null) {
      Object local =
          this.<Object>await(
              () -> gauge.oneheapHandle() == null ? attempt.get() : SHARED, limitNanos);
      if (local != SHARED) {
        return local;
      }
    }
    throwIfInterrupted();
    Traps.trap("waits its turn at a fair semaphore");
    Handle shared = gauge.settle();
    Object result =
        limit.run(
            Shared.node().strand(), shared, () -> awaitIn(new FairLine(shared), attempt, limit));
    if (result == null) {
      throwIfInterrupted();
    }
    return result;
  }

  private @Nullable Object awaitIn(
      FairLine line, Supplier<@Nullable Object> attempt, TimeLimit limit)
      throws InterruptedException {
    Object result =
        !line.mustQueue() || line.isEmptyFor(Mode.WRITE) ? gauge.attempt(attempt, limit) : null;
    if (result != null || isOver(limit)) {
      return result;
    }
    Waiters.requireAbleToWait();
    try (FairLine.Place place = line.newPlace(Mode.WRITE)) {
      if (place.awaitTurn(
          (node, strand, ahead, mode) -> node.acquire(strand, ahead, mode, limit.leftNanos()))) {
        result = watch(attempt, limit, true);
      }
    }
    return result != null || isOver(limit) ? result : watchApart(attempt, limit);
  }

  private static boolean isOver(TimeLimit limit) throws InterruptedException {
    throwIfInterrupted();
    return limit.leftNanos() <= 0;
  }

  private boolean mayStall() {
    return gauge.oneheapHandle() != null && Shared.node().strand().holds.count() > 0;
  }

  /**
   * Tells whether an outage has kept this thread from the gauge for 3 s, and would keep no other.
   */
  private boolean hasStalled() {
    return mayStall()
        && gauge.attempt(this::readUnlessStalled, TimeLimit.of(0)) == null
        && gauge.version(TimeLimit.of(0)) != null;
  }

  private @Nullable Boolean readUnlessStalled() {
    return TimedCalls.unlessStalled(Shared.node().strand(), () -> gauge.read(() -> true));
  }

  private <T> @Nullable T watchApart(Supplier<@Nullable T> attempt, TimeLimit limit)
      throws InterruptedException {
    waitingApart.incrementAndGet();
    try {
      return watch(attempt, limit, false);
    } finally {
      waitingApart.decrementAndGet();
    }
  }

  /** Returns null once the time has passed, or the thread {@code isFirst} and has stalled. */
  private <T> @Nullable T watch(Supplier<@Nullable T> attempt, TimeLimit limit, boolean isFirst)
      throws InterruptedException {
    while (true) {
      Object version = gauge.version(limit);
      if (version != null && isFirst && hasStalled()) {
        return null;
      }
      T result = version == null ? null : gauge.attempt(attempt, limit);
      if (result != null) {
        return result;
      }
      throwIfInterrupted();
      long leftNanos = limit.leftNanos();
      if (version == null || leftNanos <= 0) {
        return null;
      }
      gauge.awaitChange(version, Math.min(leftNanos, Math.max(1, patienceNanos.getAsLong())));
    }
  }

  /**
   * Waits for a queue, which says that it is empty or full only if it is. So a thread whose turn in
   * a fair line has not come makes one attempt before it gives up, if more elements or places are
   * {@code available} than threads are waiting.
   */
  <T> @Nullable T awaitOrTry(Supplier<@Nullable T> attempt, IntSupplier available, long limitNanos)
      throws InterruptedException {
    T result = await(attempt, limitNanos);
    Supplier<@Nullable T> spare =
        () -> gauge.test(() -> available.getAsInt() > length()) ? attempt.get() : null;
    return result == null && front.isFair() ? gauge.attempt(spare, TimeLimit.of(0)) : result;
  }

  static void throwIfInterrupted() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }
}
