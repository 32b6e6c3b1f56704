package io.oneheap.node.engine.garbage;

import static io.oneheap.node.engine.garbage.JvmOptions.isOn;
import static io.oneheap.node.engine.garbage.JvmOptions.jvm;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Has G1 clear weak references with no full pause, by turning its periodic cycles on for a while.
 *
 * <p>One cycle is not enough: marking takes a young weak reference for a strong one. So the cycles
 * go on until a <i>witness</i> is old, and then until a weak reference to it is cleared. The JVM's
 * own collections age it too, so on a busy JVM one cycle clears all that is older than the last
 * run.
 */
final class ConcurrentCycles {
  private static final String INTERVAL = "G1PeriodicGCInterval";
  private static final long POLL_NANOS = Duration.ofMillis(10).toNanos();

  /** A JVM can be told to skip periodic cycles under load. */
  private static final long LIMIT_NANOS = Duration.ofMinutes(2).toNanos();

  /** The most collections that an object can survive and still be young. */
  private static final int MAX_AGE = 15;

  /** Keeps the witness while it grows old. A young one would be cleared by any collection. */
  @SuppressWarnings("UnusedVariable")
  private @Nullable Object witness = new Object();

  private WeakReference<Object> weak = new WeakReference<>(witness);
  private long oldAt = MAX_AGE + 1;

  /** Returns whether the JVM uses G1, and these do what {@link System#gc} would not. */
  boolean areNeeded() {
    return isOn("UseG1GC")
        && isOn("G1PeriodicGCInvokesConcurrent")
        && (isOn("DisableExplicitGC") || !isOn("ExplicitGCInvokesConcurrent"));
  }

  /** Clears the weak references that were made until now. */
  void clearAll() {
    renewWitness();
    clearOlder();
  }

  /** Clears those that were made before the last run ended. */
  void clearOlder() {
    String usual = jvm().getVMOption(INTERVAL).getValue();
    jvm().setVMOption(INTERVAL, "10");
    long startNanos = System.nanoTime();
    while (!weak.refersTo(null) && System.nanoTime() - startNanos < LIMIT_NANOS) {
      if (collections() >= oldAt) {
        witness = null;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    jvm().setVMOption(INTERVAL, usual);
    renewWitness();
  }

  private void renewWitness() {
    witness = new Object();
    weak = new WeakReference<>(witness);
    oldAt = collections() + MAX_AGE + 1;
  }

  private static long collections() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> collector.getName().equals("G1 Young Generation"))
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }
}
