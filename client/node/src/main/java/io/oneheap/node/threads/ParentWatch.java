package io.oneheap.node.threads;

import io.oneheap.node.strand.Strand;
import io.oneheap.node.strand.Teller;
import io.oneheap.node.tasks.ParentWaits;
import io.oneheap.protocol.Mode;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends a task's wait in {@link ParentWaits} once the parent may be waiting for it in turn, and
 * after 2 s at the latest. The task then reads the drafts. Thread-safe.
 */
public final class ParentWatch {
  /** What a thread is doing, as far as another can see. */
  public enum Activity {
    /** That includes input and output. */
    WORKING,
    SLEEPING,
    LOCKING,
    WAITING
  }

  private static final long SHORTEST_STEP_NANOS = 1_000_000;
  private static final long LONGEST_STEP_NANOS = 100_000_000;

  private static final long PATIENCE_NANOS = 2_000_000_000;

  /** A shorter wait for a lock is taken for ordinary contention. */
  private static final long LOCKING_NANOS = 20_000_000;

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
        watch = watch != null && watch.parent == parent ? watch : new Watch(parent);
        if (watch.isOverAfter(stepNanos)) {
          task.parents.makeSureOf(parent);
        }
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
    private final int firstPause;
    private final int firstLook;
    private int lastSleep;
    private int sleeps;
    private long waitedNanos;

    /** The value of {@link #waitedNanos} from which the parent has been seen to want a lock. */
    private long lockingSince = -1;

    Watch(Strand parent) {
      this.parent = parent;
      firstPause = parent.reads.noted.pauses;
      firstLook = parent.reads.noted.looks;
      lastSleep = firstPause - 1;
    }

    boolean isOverAfter(long stepNanos) {
      waitedNanos += stepNanos;
      Activity activity = look();
      int pauses = parent.reads.noted.pauses;
      if (activity == Activity.SLEEPING && pauses != lastSleep) {
        lastSleep = pauses;
        sleeps++;
      }
      if (activity != Activity.LOCKING) {
        lockingSince = -1;
      } else if (lockingSince < 0) {
        lockingSince = waitedNanos;
      }
      return activity == Activity.WAITING
          || (lockingSince >= 0 && waitedNanos - lockingSince >= LOCKING_NANOS)
          || sleeps >= POLLING_SLEEPS
          || pauses - firstPause >= POLLING_PAUSES
          || parent.reads.noted.looks - firstLook >= POLLING_LOOKS
          || waitedNanos >= PATIENCE_NANOS;
    }

    private Activity look() {
      if (runner.call(() -> parent.waiter.queuedFor != Mode.NONE || parent.heard.awaited != null)) {
        return Activity.LOCKING; // It wants a shared lock, or another block's writes.
      }
      Thread thread = parent.thread;
      return thread == null ? Activity.WORKING : activities.apply(thread);
    }
  }
}
