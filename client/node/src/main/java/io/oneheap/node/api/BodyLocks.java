package io.oneheap.node.api;

import io.oneheap.HeapException;
import io.oneheap.UnshareableException;
import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.engine.locks.DeadlockClock;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The waits for locks that involve an atomic body. The body keeps the locks that it leaves, so if
 * it then waits for its task or for a writer, neither might ever go on.
 */
final class BodyLocks {
  private static final int PATIENCE_SECONDS = 5;
  private static final long AWAKE = -1;
  private static final long LOOK_NANOS = 500_000_000;
  private static final long GLANCE_NANOS = 20_000_000;

  private BodyLocks() {}

  private static boolean mayBlock(Strand strand) {
    return strand.parents.any(Strand::isAtomic);
  }

  /** Waits for a lock with no limit, and returns true. */
  static boolean acquire(CoreRunner runner, Strand strand, Handle lock, Mode mode) {
    NodeCore core = runner.core();
    if (!mayBlock(strand)) {
      runner.blockUntil(() -> core.acquire(strand, lock, mode), strand);
      return true;
    }
    Supplier<@Nullable Boolean> attempt = () -> core.acquire(strand, lock, mode) ? true : null;
    long sleptSince = AWAKE;
    while (runner.blockFor(attempt, strand, LOOK_NANOS) == null) {
      sleptSince = lookAtBody(runner, strand, lock, sleptSince);
    }
    return true;
  }

  /** Waits, as an explicit lock does, only while a body has the lock. Returns whether it got it. */
  static boolean acquireWhileKept(
      Node node, CoreRunner runner, Strand strand, Handle lock, Mode mode)
      throws InterruptedException {
    long sleptSince = AWAKE;
    while (mayBlock(strand) && runner.call(() -> strand.parents.any(body -> body.holds(lock)))) {
      if (node.acquire(strand, lock, mode, LOOK_NANOS)) {
        return true;
      }
      sleptSince = lookAtBody(runner, strand, lock, sleptSince);
    }
    return false;
  }

  /** Waits for a write lock, and keeps its place in the queue while it looks for a way out. */
  static boolean acquireUnless(
      CoreRunner runner, Strand strand, Handle lock, BooleanSupplier isNeedless) {
    NodeCore core = runner.core();
    Supplier<@Nullable Boolean> attempt =
        () -> core.acquire(strand, lock, Mode.WRITE) ? true : null;
    boolean waits = true;
    while (waits && runner.blockFor(attempt, strand, GLANCE_NANOS) == null) {
      waits = false;
      try {
        waits = !isNeedless.getAsBoolean();
      } finally {
        if (!waits) {
          runner.run(() -> core.cancel(strand, lock));
        }
      }
    }
    return waits;
  }

  /** Waits for a lock until the time has passed, or the strand must give way to a body. */
  static boolean acquireOrGiveWay(
      CoreRunner runner, Strand strand, Handle lock, Mode mode, long limitNanos)
      throws InterruptedException {
    BooleanSupplier attempt = () -> runner.core().acquire(strand, lock, mode);
    Runnable cancel = () -> runner.core().cancel(strand, lock);
    BooleanSupplier givesWay = strand.stall.givesWay;
    if (givesWay == null) {
      return runner.blockUntil(attempt, strand, limitNanos, cancel);
    }
    long start = System.nanoTime();
    long left = limitNanos;
    try {
      do {
        // It keeps its place in the queue between glances.
        if (runner.blockUntil(attempt, strand, Math.min(left, GLANCE_NANOS), () -> {})) {
          return true;
        }
        left = limitNanos - (System.nanoTime() - start);
      } while (left > 0 && !givesWay.getAsBoolean());
    } catch (InterruptedException | HeapException e) {
      runner.run(cancel);
      throw e;
    }
    runner.run(cancel);
    return false;
  }

  /** Returns since when the body has slept with the lock, or throws if that is too long. */
  private static long lookAtBody(CoreRunner runner, Strand strand, Handle lock, long sleptSince) {
    if (!runner.call(() -> strand.parents.any(body -> sleepsWith(body, lock)))) {
      return AWAKE;
    }
    long now = runner.call(runner.core().deadlocks()::now);
    if (sleptSince == AWAKE) {
      return now;
    } else if (now - sleptSince >= PATIENCE_SECONDS * DeadlockClock.TICKS_PER_SECOND) {
      throw runner.call(() -> giveUp(runner.core(), strand, lock));
    }
    return sleptSince;
  }

  /** A wait that has a time limit ends by itself. */
  private static boolean sleepsWith(Strand body, Handle lock) {
    Thread thread = body.thread;
    return body.holds.kept.contains(lock)
        && body.waiter.queuedFor == Mode.NONE
        && !body.stall.isWaiting()
        && thread != null
        && thread.getState() == Thread.State.WAITING;
  }

  private static HeapException giveUp(NodeCore core, Strand strand, Handle lock) {
    core.cancel(strand, lock);
    return core.fail(
        strand,
        new UnshareableException(
            "This task needs a shared lock that the body of heap.atomically which handed it over"
                + " has used, and keeps until it ends. That body has been waiting for "
                + PATIENCE_SECONDS
                + " s, perhaps for the task. Do this work on the body's own thread, or wait for"
                + " the task after the body. The task's unpublished changes are dropped."));
  }
}
