package io.oneheap.server;

import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.settings.ServerJvm;
import io.oneheap.stripe.warmup.ScratchStripe;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Readies a mirror to take over under load. A mirror never runs the active's code, and would start
 * it in the interpreter. So once the stripe is busy, it runs a {@link ScratchStripe} on another
 * thread until the JVM has compiled that code. A quiet stripe needs no such thing, and pays
 * nothing.
 */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final long CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An active that has yet to compile keeps up with several times this. */
  private static final long BUSY_BATCHES_PER_CHECK = 2_000;

  /** On a smaller machine, the scratch stripe would slow the real one. */
  private static final int LEAST_PROCESSORS = 4;

  private static final long LEAST_HEAP_BYTES = 900 << 20;
  private static final long LEAST_CAPACITY_BYTES = 256 << 20;

  /** A wait for a processor shows that real work needs them all, so it earns a longer rest. */
  private static final int RESTS_PER_WAIT = 8;

  private static final long LONGEST_WAIT_NANOS = 20_000_000;

  private static final int TICKS = 1750;
  private static final int TICKS_PER_VIEW = 250;

  private final Supplier<ServerStatus> status;
  private final int ticks;
  private final Thread thread = new Thread(this::run, "oneheap-warm-up");
  private long checkedNanos = System.nanoTime();
  private long batches;
  private boolean due;
  private boolean oneOfSeveral;
  private volatile boolean cancelled;

  /** The scratch stripe will run for {@code ticks}. */
  WarmUp(Supplier<ServerStatus> status, int ticks) {
    this.status = status;
    this.ticks = ticks;
    this.due = ticks > 0;
  }

  /** Returns one that does nothing if this JVM has no room for a scratch stripe. */
  static WarmUp ifThereIsRoom(Supplier<ServerStatus> status) {
    Runtime jvm = Runtime.getRuntime();
    boolean hasRoom =
        jvm.availableProcessors() >= LEAST_PROCESSORS
            && jvm.maxMemory() >= LEAST_HEAP_BYTES
            && ServerJvm.largestCapacityBytes() >= LEAST_CAPACITY_BYTES;
    return new WarmUp(status, hasRoom ? TICKS : 0);
  }

  Thread thread() {
    return thread;
  }

  /** Called by the core's thread, often. */
  void check(long nowNanos) {
    if (nowNanos - checkedNanos < CHECK_NANOS || !(due || thread.isAlive())) {
      return;
    }
    checkedNanos = nowNanos;
    ServerStatus now = status.get();
    boolean busy = now.counters().batches() - batches >= BUSY_BATCHES_PER_CHECK;
    batches = now.counters().batches();
    if (busy && now.isActive()) {
      due = false; // Real work warms it.
      cancelled = true;
    } else if (busy && due && now.isInStep()) {
      due = false;
      oneOfSeveral = now.stripes().isStriped();
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void run() {
    PrintStream err = System.err;
    System.setErr(new OthersOnly(err, thread));
    long startNanos = System.nanoTime();
    try {
      try {
        exercise();
      } finally {
        System.setErr(err);
      }
      LOG.info(
          "Warmed up for the active's role in {} s",
          TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      LOG.warn("Could not warm up for the active's role, so taking over will be slower", e);
    }
  }

  private void exercise() throws IOException {
    ScratchStripe stripe = new ScratchStripe(oneOfSeveral);
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    for (int tick = 1; tick < ticks && !cancelled; tick++) {
      long startNanos = System.nanoTime();
      long startCpuNanos = threads.getCurrentThreadCpuTime();
      GivingWay givingWay = new GivingWay();
      stripe.tick(givingWay);
      if (tick % TICKS_PER_VIEW == 0) {
        stripe.failOver();
      }
      long tookNanos = System.nanoTime() - startNanos - givingWay.givenNanos;
      long waitNanos = Math.max(0, tookNanos - (threads.getCurrentThreadCpuTime() - startCpuNanos));
      // It takes half of one processor at most.
      LockSupport.parkNanos(tookNanos + RESTS_PER_WAIT * Math.min(waitNanos, LONGEST_WAIT_NANOS));
    }
  }

  /**
   * Yields during one tick. A server's thread that wakes on this processor would otherwise wait for
   * the rest of a time slice, and so would each save.
   */
  private static final class GivingWay implements Runnable {
    private static final long GAP_NANOS = 50_000;

    /** A yield this long shows that the processors are full, and the tick would then hardly end. */
    private static final long LONG_YIELD_NANOS = 1_000_000;

    private long yieldedNanos = System.nanoTime();
    private boolean isCrowded;

    /** The time of its short yields. Those kept nobody waiting, so they earn no rest. */
    long givenNanos;

    @Override
    @SuppressWarnings("ThreadPriorityCheck")
    public void run() {
      long nowNanos = System.nanoTime();
      if (!isCrowded && nowNanos - yieldedNanos >= GAP_NANOS) {
        Thread.yield();
        yieldedNanos = System.nanoTime();
        isCrowded = yieldedNanos - nowNanos >= LONG_YIELD_NANOS;
        givenNanos += isCrowded ? 0 : yieldedNanos - nowNanos;
      }
    }
  }

  /** Keeps what the scratch servers log out of the real server's log. */
  static final class OthersOnly extends PrintStream {
    private final Thread muted;

    OthersOnly(PrintStream out, Thread muted) {
      super(out, true);
      this.muted = muted;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      if (!Thread.currentThread().equals(muted)) {
        super.write(bytes, offset, length);
      }
    }
  }
}
