package io.oneheap.node.api;

import io.oneheap.HeapException;
import io.oneheap.UnshareableException;
import io.oneheap.node.engine.core.NodeCore;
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
  private static final long SECOND_NANOS = 1_000_000_000;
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
    int seconds = 0;
    while (runner.blockFor(attempt, strand, SECOND_NANOS) == null) {
      seconds = countSecond(runner, strand, lock, seconds);
    }
    return true;
  }

  /** Waits, as an explicit lock does, only while a body has the lock. Returns whether it got it. */
  static boolean acquireWhileKept(
      Node node, CoreRunner runner, Strand strand, Handle lock, Mode mode)
      throws InterruptedException {
    int seconds = 0;
    while (mayBlock(strand) && runner.call(() -> strand.parents.any(body -> body.holds(lock)))) {
      if (node.acquire(strand, lock, mode, SECOND_NANOS)) {
        return true;
      }
      seconds = countSecond(runner, strand, lock, seconds);
    }
    return false;
  }

  static boolean acquireUnlessStuck(CoreRunner runner, Strand strand, Handle lock) {
    NodeCore core = runner.core();
    Supplier<@Nullable Boolean> attempt =
        () -> core.acquire(strand, lock, Mode.WRITE) ? true : null;
    int seconds = 0;
    while (runner.blockFor(attempt, strand, SECOND_NANOS) == null) {
      seconds = runner.call(() -> areAllServing(core)) ? seconds + 1 : 0;
      if (seconds == PATIENCE_SECONDS) {
        runner.run(() -> core.cancel(strand, lock));
        return false;
      }
    }
    return true;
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

  private static boolean areAllServing(NodeCore core) {
    return core.memberships().areServing(core.memberships().everyStripe());
  }

  /** Returns for how long the body has now slept with the lock, or throws if that is too long. */
  private static int countSecond(CoreRunner runner, Strand strand, Handle lock, int seconds) {
    // In an outage, the body may be waiting for the servers.
    if (!runner.call(
        () -> areAllServing(runner.core()) && strand.parents.any(body -> sleepsWith(body, lock)))) {
      return 0;
    } else if (seconds + 1 == PATIENCE_SECONDS) {
      throw runner.call(() -> giveUp(runner.core(), strand, lock));
    }
    return seconds + 1;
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
