package io.oneheap.runtime.coordination;

import io.oneheap.runtime.monitors.Waiters;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's threads that wait for the same thing from a {@link Gauge}. Only the first watches it,
 * so a change wakes one thread on each node.
 */
final class WaitingLine {
  private final Gauge gauge;
  private final ReentrantLock front;

  WaitingLine(Gauge gauge, boolean fair) {
    this.gauge = gauge;
    this.front = new ReentrantLock(fair);
  }

  int length() {
    return front.getQueueLength() + (front.isLocked() ? 1 : 0);
  }

  /** Repeats an attempt until it gives a result. Returns null if the time passes first. */
  <T> @Nullable T await(Supplier<@Nullable T> attempt, long limitNanos)
      throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    T result = front.isFair() && length() > 0 ? null : attempt.get();
    if (result != null || limitNanos <= 0) {
      return result;
    } else if (gauge.oneheapHandle() != null) {
      Waiters.requireAbleToWait();
    }
    long start = System.nanoTime();
    if (limitNanos == Waiters.FOREVER) {
      front.lockInterruptibly();
    } else if (!front.tryLock(limitNanos, TimeUnit.NANOSECONDS)) {
      return null;
    }
    try {
      while (true) {
        Object version = gauge.version();
        result = attempt.get();
        long leftNanos =
            limitNanos == Waiters.FOREVER ? limitNanos : limitNanos - (System.nanoTime() - start);
        if (result != null || leftNanos <= 0) {
          return result;
        } else if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        gauge.awaitChange(version, leftNanos);
      }
    } finally {
      front.unlock();
    }
  }
}
