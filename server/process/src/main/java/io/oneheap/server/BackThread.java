package io.oneheap.server;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the thread that runs the active's back. Handing work to another thread costs a wake-up,
 * so the front runs the back itself until one of them has much to do, and always on few processors.
 */
final class BackThread implements AutoCloseable {
  /** With fewer, one more busy thread would only be in the way of the others. */
  private static final int LEAST_PROCESSORS = 4;

  private static final long PERIOD_NANOS = 50_000_000;

  /**
   * The back gets its thread once it works for this share of a period. Fault tests set it low, so
   * that a light load uses the thread too.
   */
  private static final double BUSY_SHARE =
      Double.parseDouble(System.getProperty("io.oneheap.back.busy", "0.35"));

  /** Requests begin to queue for a thread that is this busy with both halves. */
  private static final double CROWDED_SHARE = 0.6;

  /** A back with less work than this could not relieve such a front. */
  private static final double RELIEVING_SHARE = 0.1;

  /** It keeps the thread down to this part of those shares. */
  private static final double KEPT_PART = 2.0 / 3;

  private static final Logger LOG = LoggerFactory.getLogger(BackThread.class);

  /** A busy front hands over more within this time, so the thread stays awake for that. */
  private static final long LINGER_NANOS = 200_000;

  private final LongSupplier clock;
  private final LongSupplier frontCpuClock;
  private final Thread thread = new Thread(this::run, "oneheap-back");
  private final AtomicBoolean isDue = new AtomicBoolean();
  private final AtomicLong workedNanos = new AtomicLong();
  private volatile boolean isAsleep;
  private volatile boolean isClosed;
  private Runnable work = () -> {};

  // The front's.
  private boolean isInUse;
  private long periodStartNanos;
  private long workedBeforeNanos;
  private long frontBeforeNanos;

  /** {@code frontCpuClock} tells how long the front's thread has run. Only that thread reads it. */
  BackThread(LongSupplier clock, LongSupplier frontCpuClock) {
    this.clock = clock;
    this.frontCpuClock = frontCpuClock;
    this.frontBeforeNanos = frontCpuClock.getAsLong();
    this.periodStartNanos = clock.getAsLong();
  }

  /** {@code catchUp} does all the back's work that is queued, on any thread. */
  void start(Runnable catchUp, int processors) {
    work = catchUp;
    if (processors >= LEAST_PROCESSORS) {
      thread.setDaemon(true);
      thread.start();
    }
  }

  Thread thread() {
    return thread;
  }

  /** Has the queued work done, here or there. */
  void wake() {
    if (!isInUse) {
      workTimed();
    } else if (!isDue.getAndSet(true) && isAsleep) {
      LockSupport.unpark(thread);
    }
  }

  /** Chooses again, once in a period. */
  void tick() {
    long nowNanos = clock.getAsLong();
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      long worked = workedNanos.get();
      long front = frontCpuClock.getAsLong();
      double periodNanos = (double) (nowNanos - periodStartNanos);
      boolean wasInUse = isInUse;
      isInUse =
          isWorthThread(
                  (front - frontBeforeNanos) / periodNanos,
                  (worked - workedBeforeNanos) / periodNanos)
              && thread.isAlive();
      if (isInUse && !wasInUse) {
        LOG.debug("The back takes its own thread");
      }
      periodStartNanos = nowNanos;
      workedBeforeNanos = worked;
      frontBeforeNanos = front;
    }
  }

  private boolean isWorthThread(double frontShare, double backShare) {
    double bothShare = isInUse ? frontShare + backShare : frontShare;
    double part = isInUse ? KEPT_PART : 1;
    return backShare >= part * BUSY_SHARE
        || (bothShare >= part * CROWDED_SHARE && backShare >= part * RELIEVING_SHARE);
  }

  private void workTimed() {
    long startNanos = clock.getAsLong();
    work.run();
    workedNanos.addAndGet(clock.getAsLong() - startNanos);
  }

  @SuppressWarnings("ThreadPriorityCheck") // Yielding only gives way on a crowded machine.
  private void run() {
    long idleSinceNanos = System.nanoTime();
    while (!isClosed) {
      if (isDue.get()) {
        isDue.set(false);
        workTimed();
        idleSinceNanos = System.nanoTime();
      } else if (System.nanoTime() - idleSinceNanos < LINGER_NANOS) {
        Thread.yield();
      } else {
        isAsleep = true;
        if (!isDue.get()) {
          LockSupport.park(this);
        }
        isAsleep = false;
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
  }
}
