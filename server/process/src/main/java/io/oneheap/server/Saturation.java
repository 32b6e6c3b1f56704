package io.oneheap.server;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Tells whether the calling thread has lately been running nearly all the time. */
final class Saturation {
  private static final long PERIOD_NANOS = 500_000_000;
  private static final double SHARE = 0.8;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private long startNanos = System.nanoTime();
  private long startCpuNanos = threads.getCurrentThreadCpuTime();
  private boolean saturated;

  boolean test(long nowNanos) {
    if (nowNanos - startNanos >= PERIOD_NANOS) {
      long cpuNanos = threads.getCurrentThreadCpuTime();
      saturated = cpuNanos - startCpuNanos >= SHARE * (nowNanos - startNanos);
      startNanos = nowNanos;
      startCpuNanos = cpuNanos;
    }
    return saturated;
  }
}
