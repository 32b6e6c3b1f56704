package io.oneheap.node.garbage;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Has G1 clear weak references with no full pause, by turning its periodic cycles on for a while.
 *
 * <p>One cycle is not enough: marking takes a young weak reference for a strong one. The cycles go
 * on until a new weak reference to an old object is cleared, which takes about 16 of them.
 */
final class ConcurrentCycles {
  private static final String INTERVAL = "G1PeriodicGCInterval";
  private static final long POLL_NANOS = Duration.ofMillis(10).toNanos();

  /** A JVM can be told to skip periodic cycles under load. */
  private static final long LIMIT_NANOS = Duration.ofMinutes(2).toNanos();

  /** Has lived through the last run, and so is as old as any handle. */
  private Object elder = new Object();

  /** Returns whether the JVM uses G1, and would stop for {@link System#gc}. */
  boolean areNeeded() {
    return isOn("UseG1GC") && !isOn("ExplicitGCInvokesConcurrent");
  }

  void run() {
    WeakReference<Object> witness = new WeakReference<>(elder);
    elder = new Object();
    String usual = jvm().getVMOption(INTERVAL).getValue();
    jvm().setVMOption(INTERVAL, "10");
    long startNanos = System.nanoTime();
    while (!witness.refersTo(null) && System.nanoTime() - startNanos < LIMIT_NANOS) {
      LockSupport.parkNanos(POLL_NANOS);
    }
    jvm().setVMOption(INTERVAL, usual);
  }

  private static boolean isOn(String option) {
    return Boolean.parseBoolean(jvm().getVMOption(option).getValue());
  }

  private static HotSpotDiagnosticMXBean jvm() {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  }
}
