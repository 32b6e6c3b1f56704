package io.oneheap.server;

import java.util.function.LongSupplier;

/** Tells whether the core's threads have lately had nearly a whole processor's work. */
final class Saturation {
  private static final long PERIOD_NANOS = 500_000_000;
  private static final double SHARE = 0.8;

  private final LongSupplier cpuClock;
  private long startNanos = System.nanoTime();
  private long startCpuNanos;
  private boolean saturated;

  Saturation(LongSupplier cpuClock) {
    this.cpuClock = cpuClock;
    this.startCpuNanos = cpuClock.getAsLong();
  }

  boolean test(long nowNanos) {
    if (nowNanos - startNanos >= PERIOD_NANOS) {
      long cpuNanos = cpuClock.getAsLong();
      saturated = cpuNanos - startCpuNanos >= SHARE * (nowNanos - startNanos);
      startNanos = nowNanos;
      startCpuNanos = cpuNanos;
    }
    return saturated;
  }
}
