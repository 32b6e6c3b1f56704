package io.oneheap.runtime.coordination;

import io.oneheap.runtime.monitors.Waiters;
import io.oneheap.runtime.sharing.Shared;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's threads that wait for the same thing from a {@link Gauge}. Only the first watches it,
 * so a change wakes one thread on each node. A thread that holds shared locks watches for itself,
 * unless the line is fair: it stalls while any of their stripes is down, and would hold up the
 * rest.
 */
final class WaitingLine {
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
    if (!front.isFair()
        && gauge.oneheapHandle() != null
        && Shared.node().strand().holds.count() > 0) {
      waitingApart.incrementAndGet();
      try {
        return watch(attempt, limit);
      } finally {
        waitingApart.decrementAndGet();
      }
    } else if (limitNanos == Waiters.FOREVER) {
      front.lockInterruptibly();
    } else if (!front.tryLock(limit.leftNanos(), TimeUnit.NANOSECONDS)) {
      return null;
    }
    try {
      return watch(attempt, limit);
    } finally {
      front.unlock();
    }
  }

  private <T> @Nullable T watch(Supplier<@Nullable T> attempt, TimeLimit limit)
      throws InterruptedException {
    while (true) {
      Object version = gauge.version(limit);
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
    Supplier<@Nullable T> spare = () -> available.getAsInt() > length() ? attempt.get() : null;
    return result == null && front.isFair() ? gauge.attempt(spare, TimeLimit.of(0)) : result;
  }

  static void throwIfInterrupted() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }
}
