package io.oneheap.node;

import java.lang.ref.ReferenceQueue;
import java.time.Duration;

/** Runs the JVM's collector when the gain is worth a pause, since a quiet JVM may never do so. */
final class JvmCollector implements LocalCollector {
  /** A run must promise the stripe at least this share of what the JVM's own heap holds. */
  private static final int HEAP_SHARE = 64;

  /** Stopping to collect more than this could cost the lease, so only a full store is worth it. */
  private static final long LARGE_HEAP_BYTES = 512L << 20;

  /** Runs take at most this share of the time. */
  private static final int TIME_SHARE = 100;

  /** With less to gain, it still runs this often. */
  private static final long PATIENCE_NANOS = Duration.ofHours(1).toNanos();

  /** A shared array lets go of its handle only after one run, and the handle goes in the next. */
  private static final int FOLLOW_UPS = 2;

  private int runsWanted;
  private volatile boolean running;
  private volatile long ranAtNanos = System.nanoTime();
  private volatile long tookNanos;

  @Override
  public WeakHandle watch(Handle handle, ReferenceQueue<Handle> queue) {
    return new WeakHandle(handle, queue);
  }

  @Override
  public void suggestRun(long gainBytes) {
    Runtime jvm = Runtime.getRuntime();
    long usedBytes = jvm.totalMemory() - jvm.freeMemory();
    if (usedBytes > LARGE_HEAP_BYTES && gainBytes != Long.MAX_VALUE) {
      return;
    }
    if (gainBytes > usedBytes / HEAP_SHARE) {
      runsWanted = 1 + FOLLOW_UPS;
    }
    long waitNanos = runsWanted > 0 ? TIME_SHARE * tookNanos : PATIENCE_NANOS;
    if (!running && System.nanoTime() - ranAtNanos >= waitNanos) {
      runsWanted = Math.max(0, runsWanted - 1);
      running = true;
      // A concurrent collector blocks only its caller, and this caller renews the lease.
      Thread thread = new Thread(null, this::run, "oneheap-collector", 0, false);
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void run() {
    long startNanos = System.nanoTime();
    System.gc();
    ranAtNanos = System.nanoTime();
    tookNanos = ranAtNanos - startNanos;
    running = false;
  }
}
