package io.oneheap.node.threads;

import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One wait of one thread for the core. */
final class Sleeper {
  private static final int AWAKE = 0;
  private static final int PARKED = 1;
  private static final int WOKEN = 2;
  private static final AtomicIntegerFieldUpdater<Sleeper> STATE =
      AtomicIntegerFieldUpdater.newUpdater(Sleeper.class, "state");

  final Thread thread = Thread.currentThread();

  /** The call that whoever would wake the thread repeats for it, or null. */
  final @Nullable BooleanSupplier attempt;

  // What became of that call. They are set before the wake-up.
  boolean isFinished;
  @Nullable RuntimeException failure;

  private volatile int state = AWAKE;

  Sleeper(@Nullable BooleanSupplier attempt) {
    this.attempt = attempt;
  }

  /** Returns whether another thread has finished the call, or throws what the call threw. */
  boolean wasFinished() {
    if (failure != null) {
      failure.fillInStackTrace();
      throw failure;
    }
    return isFinished;
  }

  /** Returns whether the thread may park, because no wake-up has come. */
  boolean lieDown() {
    return STATE.compareAndSet(this, AWAKE, PARKED);
  }

  /** Follows a park. Returns whether the wake-up has come. */
  boolean getUp() {
    return !STATE.compareAndSet(this, PARKED, AWAKE);
  }

  /** Returns whether the thread was parked, and so will learn of this from {@link #getUp}. */
  boolean wake() {
    boolean parked = STATE.getAndSet(this, WOKEN) == PARKED;
    if (parked) {
      Carriers.unpark(thread);
    }
    return parked;
  }
}
