package io.oneheap.node.threads;

import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.strand.Teller;
import io.oneheap.node.strand.Tie;
import io.oneheap.node.tasks.ParentWaits;
import io.oneheap.protocol.Mode;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends a task's wait in {@link ParentWaits} once the parent may be waiting for it in turn. The
 * task's {@link Tie} then becomes sure, and it reads the drafts. Thread-safe.
 */
public final class ParentWatch {
  /** What a thread is doing, as far as another can see. */
  public enum Activity {
    /** That includes input and output. */
    WORKING,
    SLEEPING,
    LOCKING,

    /** The application's own code is waiting for some other thread. */
    WAITING,

    /** A library is, as for a remote call's answer. */
    WAITING_IN_LIBRARY
  }

  private static final long SHORTEST_STEP_NANOS = 1_000_000;
  private static final long LONGEST_STEP_NANOS = 100_000_000;

  // Waits for a lock that are shorter than these are taken for ordinary contention.
  private static final long UNSHARED_LOCK_NANOS = 20_000_000;
  private static final long SHARED_LOCK_NANOS = 1_000_000_000;

  // A thread that does one of these so often is polling.
  private static final int POLLING_SLEEPS = 3;
  private static final int POLLING_PAUSES = 1_000;
  private static final int POLLING_LOOKS = 100_000;

  private final CoreRunner runner;
  private volatile Function<Thread, Activity> activities = thread -> Activity.WORKING;

  ParentWatch(CoreRunner runner) {
    this.runner = runner;
  }

  public void lookWith(Function<Thread, Activity> look) {
    activities = look;
  }

  /** Does {@link CoreRunner#block} for a call that may have to wait for a parent. */
  <T> T block(Strand task, Supplier<@Nullable T> attempt) {
    if (task.parents.unsure().isEmpty()) {
      return runner.block(attempt);
    }
    Watch watch = null;
    long stepNanos = 0;
    T result;
    while ((result = runner.blockFor(attempt, null, stepNanos)) == null) {
      Teller awaited = task.heard.awaited;
      Strand parent = awaited == null ? null : awaited.strand();
      if (parent != null && task.parents.unsure().contains(parent)) {
        watch = watch != null && watch.parent == parent ? watch : new Watch(task, parent);
        watch.look(stepNanos);
      }
      stepNanos = Math.min(Math.max(SHORTEST_STEP_NANOS, 2 * stepNanos), LONGEST_STEP_NANOS);
    }
    return result;
  }

  void blockUntil(Strand task, BooleanSupplier attempt) {
    block(task, () -> attempt.getAsBoolean() ? attempt : null);
  }

  /** One wait. It adds up its steps, so that a pause of the JVM does not count. */
  private final class Watch {
    final Strand parent;
    private final Strand task;
    private final boolean isQueued;
    private final int firstPause;
    private final int firstLook;
    private int lastSleep;
    private int sleeps;
    private long waitedNanos;

    /** The value of {@link #waitedNanos} from which the parent has been seen to want a lock. */
    private long lockingSince = -1;

    Watch(Strand task, Strand parent) {
      this.task = task;
      this.parent = parent;
      isQueued = task.parents.tieTo(parent) == Tie.QUEUED;
      firstPause = parent.reads.noted.pauses;
      firstLook = parent.reads.noted.looks;
      lastSleep = firstPause - 1;
    }

    void look(long stepNanos) {
      Boolean isStuck = runner.call(this::isStuckInHeap);
      if (isStuck == null) {
        return; // The node's own time limit ends an outage.
      }
      waitedNanos += stepNanos;
      boolean isOverdue = waitedNanos >= TimeUnit.SECONDS.toNanos(ParentWaits.PATIENCE_SECONDS);
      if (isStuck || waitsOutsideHeap() || (isOverdue && isQueued)) {
        task.parents.makeSureOf(parent);
      } else if (isOverdue) {
        throw runner.call(() -> runner.core().parentWaits().giveUp(task));
      }
    }

    /** Returns null while the parent is waiting for servers. */
    private @Nullable Boolean isStuckInHeap() {
      Handle lock = parent.waiter.queuedFor == Mode.NONE ? null : parent.waiter.awaited;
      Teller teller = parent.heard.awaited;
      if (!parent.stall.isWaiting()) {
        return false;
      } else if (lock == null && teller == null) {
        return null;
      }
      return (lock != null && task.holds.on(lock) != null)
          || (teller != null && teller.strand() == task)
          || (isQueued && waitedNanos >= SHARED_LOCK_NANOS);
    }

    private boolean waitsOutsideHeap() {
      Thread thread = parent.thread;
      Activity activity = thread == null ? Activity.WORKING : activities.apply(thread);
      int pauses = parent.reads.noted.pauses;
      if (activity == Activity.SLEEPING && pauses != lastSleep) {
        lastSleep = pauses;
        sleeps++;
      }
      lockingSince =
          activity != Activity.LOCKING ? -1 : lockingSince < 0 ? waitedNanos : lockingSince;
      return switch (activity) {
        case WAITING -> true;
        case WAITING_IN_LIBRARY -> isQueued;
        case LOCKING ->
            waitedNanos - lockingSince >= UNSHARED_LOCK_NANOS
                && (isQueued || task.reads.early.locks.any());
        case SLEEPING, WORKING ->
            sleeps >= POLLING_SLEEPS
                || pauses - firstPause >= POLLING_PAUSES
                || parent.reads.noted.looks - firstLook >= POLLING_LOOKS;
      };
    }
  }
}
