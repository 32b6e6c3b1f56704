package io.oneheap.admin.console;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Bounds the work that callers with no credentials can cause. Those who ask together share one run
 * of the check, and each gets the answer of a run that began after it asked. Thread-safe.
 */
final class SharedCheck {
  private static final Duration REST = Duration.ofMillis(100);

  private final BooleanSupplier check;
  private final AtomicLong begun = new AtomicLong();
  private long restEndsNanos = System.nanoTime();
  private boolean passed;

  SharedCheck(BooleanSupplier check) {
    this.check = check;
  }

  boolean passes() {
    long earlier = begun.get();
    synchronized (this) {
      if (begun.get() == earlier) {
        LockSupport.parkNanos(restEndsNanos - System.nanoTime());
        begun.incrementAndGet();
        passed = false; // In case it throws.
        passed = check.getAsBoolean();
        restEndsNanos = System.nanoTime() + REST.toNanos();
      }
      return passed;
    }
  }
}
