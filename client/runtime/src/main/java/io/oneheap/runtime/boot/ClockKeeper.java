package io.oneheap.runtime.boot;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.HeapException;
import io.oneheap.protocol.message.ActiveClock;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.jvm.Apart;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.stored.ClockAnchor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Keeps this node's {@link HeapClock} on the heap's {@link ClockAnchor}. Thread-safe. */
final class ClockKeeper {
  private static final long LOOK_NANOS = SECONDS.toNanos(5);

  private final Heap heap;
  private final AtomicBoolean hasStarted = new AtomicBoolean();
  private volatile @Nullable ActiveClock anchor;

  ClockKeeper(Heap heap) {
    this.heap = heap;
  }

  /** Precedes any use of that clock. */
  void start() {
    if (!hasStarted.get()) {
      Apart.call(this::anchor);
      if (hasStarted.compareAndSet(false, true)) {
        hasStarted.set(
            Shared.node().health().lastingThread("oneheap-clock", this::keep).tryStart());
      }
    }
  }

  private boolean anchor() {
    try {
      ActiveClock stored = heap.root("oneheap/clock", ClockAnchor::new).renew();
      HeapClock.anchorTo(stored);
      anchor = stored;
      return true;
    } catch (BatchRefusedException full) {
      return false; // No jump is known, and a cache must still be read and emptied.
    }
  }

  /** Once all the stripe's machines have rebooted, their new count needs a new anchor. */
  @SuppressWarnings("EmptyCatch")
  private void keep() {
    for (long told = 0; ; LockSupport.parkNanos(LOOK_NANOS)) {
      try {
        ActiveClock known = anchor;
        ActiveClock now = HeapClock.active();
        if (known == null || known.timeline() != now.timeline()) {
          anchor();
          continue;
        }
        long jump = HeapClock.jumpMillis(known, now);
        if (jump != 0 && told == 0) {
          String warning =
              "The date of the first stripe's active has jumped by %d s. Tasks and caches go by the time that has really passed. Check the servers' clocks.";
          System.getLogger(ClockKeeper.class.getName())
              .log(WARNING, warning.formatted(jump / 1000));
        }
        told = jump;
      } catch (HeapException outage) {
        // The node itself reports it.
      }
    }
  }
}
