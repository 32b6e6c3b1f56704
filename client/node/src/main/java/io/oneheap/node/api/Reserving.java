package io.oneheap.node.api;

import static java.util.Objects.requireNonNull;

import io.oneheap.HeapException;
import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.engine.locks.Reservations;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.BusyValues;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes a thread's {@link Reservations}. It may fail to, so no write may rest on one. */
public final class Reserving {
  private static final long PATIENCE_OF_TASK_NANOS = 2_000_000_000;
  private static final long PATIENCE_OF_LINE_NANOS = 1_000_000_000;

  /** Outlasts the second for which a block may sleep, and the save that follows. */
  private static final long AFTER_LINE_NANOS = 2_000_000_000;

  private final Node node;
  private final CoreRunner runner;

  Reserving(Node node, CoreRunner runner) {
    this.node = node;
    this.runner = runner;
  }

  /** Makes one try at a task's run. */
  public void tryRun(Strand strand, BusyValues values, Runnable run) {
    values.beginTry(System.nanoTime());
    strand.section.busyValues = values;
    try {
      run.run();
    } finally {
      strand.section.busyValues = null;
      end(strand);
    }
  }

  /** Precedes a read under one of these locks. */
  void beforeRead(Strand strand, BusyValues values, LongPredicate isUnder) {
    values.beforeRead(
        isUnder, (lock, nanos) -> reserve(strand, lock, Mode.WRITE, nanos, PATIENCE_OF_TASK_NANOS));
  }

  /**
   * Precedes a line for the log, which may tell of the thread's waiting additions. Whoever then
   * reads one of those waits for it. A hot lock is left to the node that serves its calls.
   */
  public void beforeLine(Strand strand) {
    for (Handle lock : strand.additions.takeUntold()) {
      if (!lock.isShipped
          && !lock.isServed
          && !reserve(strand, lock, Mode.READ, AFTER_LINE_NANOS, PATIENCE_OF_LINE_NANOS)) {
        return;
      }
    }
  }

  /** A strand of its own takes the lock, since the thread's would save or keep something. */
  private boolean reserve(Strand owner, Handle handle, Mode barred, long nanos, long patience) {
    if (owner.holds(handle)) {
      return true;
    }
    NodeCore core = runner.core();
    Strand taker = node.newOwnStrand();
    Supplier<@Nullable Boolean> attempt =
        () -> {
          if (!core.acquire(taker, handle, Mode.WRITE)) {
            return null;
          }
          core.sections
              .reservations()
              .begin(requireNonNull(handle.lock), owner.waiter, barred, nanos);
          core.sections.leaveUnused(taker, handle);
          return true;
        };
    owner.section.hasReservations = true;
    try {
      if (runner.blockFor(attempt, taker, patience) != null) {
        return true;
      }
      runner.run(() -> core.cancel(taker, handle));
      return false;
    } catch (HeapException e) {
      return false; // The thread's own next call meets the same fault.
    }
  }

  /** Ends all of the thread's. */
  public void end(Strand strand) {
    if (strand.section.hasReservations) {
      strand.section.hasReservations = false;
      runner.run(() -> runner.core().sections.reservations().end(strand.waiter));
    }
  }
}
