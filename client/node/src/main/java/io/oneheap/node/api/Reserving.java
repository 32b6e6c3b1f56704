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
  private static final long PATIENCE_NANOS = 2_000_000_000;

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
    values.beforeRead(isUnder, (lock, nanos) -> reserve(strand, lock, nanos));
  }

  /** A strand of its own takes the lock, since the thread's would save or keep something. */
  private void reserve(Strand owner, Handle handle, long nanos) {
    if (owner.holds(handle)) {
      return;
    }
    NodeCore core = runner.core();
    Strand taker = node.newOwnStrand();
    Supplier<@Nullable Boolean> attempt =
        () -> {
          if (!core.acquire(taker, handle, Mode.WRITE)) {
            return null;
          }
          core.sections.reservations().begin(requireNonNull(handle.lock), owner.waiter, nanos);
          core.sections.leaveUnused(taker, handle);
          return true;
        };
    owner.section.hasReservations = true;
    try {
      if (runner.blockFor(attempt, taker, PATIENCE_NANOS) == null) {
        runner.run(() -> core.cancel(taker, handle));
      }
    } catch (HeapException e) {
      // The thread's own next call meets the same fault.
    }
  }

  /** Ends all of the thread's. */
  private void end(Strand strand) {
    if (strand.section.hasReservations) {
      strand.section.hasReservations = false;
      runner.run(() -> runner.core().sections.reservations().end(strand.waiter));
    }
  }
}
