package io.oneheap.runtime.stored;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.coordination.Stopping;
import io.oneheap.runtime.monitors.Waiters;
import io.oneheap.runtime.sharing.Hold;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.RunsAnywhere;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Delayed;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A task of a shared executor, and its future. Once it is filed, its monitor guards it. */
public final class Job<V extends @Nullable Object> implements ScheduledFuture<V>, RunsAnywhere {
  private enum State {
    /** A job stays so if the batch that files it is dropped, and then counts as cancelled. */
    UNFILED,
    WAITING,
    RETURNED,
    THREW,
    CANCELLED,
    INTERRUPTED
  }

  /** A waiter looks this often, since neither a dropped batch nor a stop changes the job. */
  private static final long LOOK_NANOS = 1_000_000_000;

  /** As in the JDK: 0 for one run, positive for a fixed rate and negative for a fixed delay. */
  private final long periodNanos;

  private final boolean isCallable;
  private @Nullable Object task;
  private @Nullable Object outcome;
  private State state = State.UNFILED;

  /** It rises with each run, and so names the next one. */
  private long dueNanos;

  /** The counted starts of the next run from which no node has returned. */
  private int openStarts;

  public Job(Callable<V> task, long dueNanos) {
    this.task = requireNonNull(task);
    this.dueNanos = dueNanos;
    isCallable = true;
    periodNanos = 0;
  }

  public Job(Runnable task, @Nullable V result, long dueNanos, long periodNanos) {
    this.task = requireNonNull(task);
    this.dueNanos = dueNanos;
    this.periodNanos = periodNanos;
    isCallable = false;
    outcome = result;
  }

  public Handle handle() {
    return requireNonNull(Shared.handleOf(this));
  }

  public long dueNanos() {
    return dueNanos;
  }

  public boolean isPeriodic() {
    return periodNanos != 0;
  }

  public boolean isCallable() {
    return isCallable;
  }

  /** Returns null once the job is done. */
  public @Nullable Object task() {
    return task;
  }

  /** Tells whether the run that is due at this time has yet to take effect. */
  public boolean awaitsRun(long runNanos) {
    return state == State.WAITING && dueNanos == runNanos;
  }

  /** Needs no lock, and may be late. */
  public boolean asksForInterrupt() {
    return state == State.INTERRUPTED;
  }

  /** Only a caller whose batch also creates the job may call this ahead of {@link Page#add}. */
  public void filed() {
    if (state == State.UNFILED) {
      state = State.WAITING;
    }
  }

  public int openStarts() {
    return openStarts;
  }

  /** Counts a start of the run that is due at this time, or with -1 takes one back. */
  public void countStart(long runNanos, int change) {
    if (awaitsRun(runNanos)) {
      openStarts = Math.max(0, openStarts + change);
    }
  }

  /** Ends a run. A periodic job must then be filed again. */
  public void returned(@Nullable Object result) {
    if (isPeriodic() && openStarts != 0) {
      openStarts = 0;
    }
    if (periodNanos > 0) {
      dueNanos = HeapClock.after(dueNanos, periodNanos);
    } else if (periodNanos < 0) {
      dueNanos = HeapClock.after(Math.max(dueNanos, HeapClock.nanos()), -periodNanos);
    } else {
      end(State.RETURNED, isCallable ? result : outcome);
    }
  }

  public void threw(Throwable failure) {
    end(State.THREW, failure);
  }

  private void end(State last, @Nullable Object result) {
    outcome = result; // First, since it may be refused.
    state = last;
    task = null;
  }

  @Override
  public synchronized boolean cancel(boolean mayInterruptIfRunning) {
    if (state != State.WAITING) {
      return false;
    }
    end(mayInterruptIfRunning ? State.INTERRUPTED : State.CANCELLED, null);
    return true;
  }

  @Override
  public boolean isCancelled() {
    State latest = latestState();
    return latest == State.CANCELLED || latest == State.INTERRUPTED || latest == State.UNFILED;
  }

  @Override
  public boolean isDone() {
    return latestState() != State.WAITING;
  }

  @SuppressWarnings("try")
  private State latestState() {
    try (Hold reading = Hold.toReadUnlessKept(handle())) {
      // Without the lock, the batch that files it may still be open.
      return reading == null && state == State.UNFILED ? State.WAITING : state;
    }
  }

  @Override
  public V get() throws InterruptedException, ExecutionException {
    await(Waiters.FOREVER);
    return report();
  }

  @Override
  public V get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (!await(unit.toNanos(timeout))) {
      throw new TimeoutException();
    }
    return report();
  }

  /** Returns whether the job was done in time. Waiting writes nothing. */
  public boolean await(long limitNanos) throws InterruptedException {
    long start = System.nanoTime();
    while (!isDone()) {
      long leftNanos = limitNanos - (System.nanoTime() - start);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      } else if (limitNanos <= 0 || leftNanos <= 0) {
        return false;
      }
      Waiters.requireAbleToWait();
      awaitChange(leftNanos);
    }
    return true;
  }

  private void awaitChange(long limitNanos) throws InterruptedException {
    long start = System.nanoTime();
    Node node = Shared.node();
    Strand watcher = node.newStrand();
    Slots seen = node.read(watcher, handle());
    if (isDone()) {
      return;
    }
    boolean isFiled = state != State.UNFILED;
    for (long left = limitNanos; left > 0; left = limitNanos - (System.nanoTime() - start)) {
      Stopping.requireNotLeft(handle().id());
      if (node.awaitChange(watcher, handle(), seen, Math.min(left, LOOK_NANOS)) || !isFiled) {
        return;
      }
    }
  }

  @SuppressWarnings({"unchecked", "NullAway"}) // It is what a task of this type gave.
  private V report() throws ExecutionException {
    if (state == State.RETURNED) {
      return (V) outcome;
    } else if (state == State.THREW) {
      throw new ExecutionException((Throwable) outcome);
    }
    throw new CancellationException(
        state == State.UNFILED ? "The batch that scheduled this task was dropped." : null);
  }

  @Override
  public long getDelay(TimeUnit unit) {
    return unit.convert(dueNanos - HeapClock.nanos(), NANOSECONDS);
  }

  @Override
  public int compareTo(Delayed other) {
    return other instanceof Job<?> job
        ? Long.compare(dueNanos, job.dueNanos)
        : Long.compare(getDelay(NANOSECONDS), other.getDelay(NANOSECONDS));
  }
}
