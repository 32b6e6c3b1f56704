package io.oneheap.runtime.executor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.oneheap.runtime.monitors.Waiters;
import io.oneheap.runtime.stored.Job;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** One call of {@code invokeAll} or {@code invokeAny}. Closing it cancels what is not done. */
final class Invocation<T> implements AutoCloseable {
  /** A thread can wait for one job at a time, so {@link #any} goes round them at this pace. */
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(10);

  private final long start = System.nanoTime();
  private final long limitNanos;
  private final List<Job<T>> jobs = new ArrayList<>();

  Invocation(long limitNanos) {
    this.limitNanos = Math.max(0, limitNanos);
  }

  Invocation<T> submit(Collection<? extends Callable<T>> tasks, SharedExecutor executor) {
    Waiters.requireAbleToWait();
    for (Callable<T> task : List.copyOf(tasks)) {
      jobs.add(executor.submit(task));
    }
    return this;
  }

  List<Future<T>> all() throws InterruptedException {
    for (Job<T> job : jobs) {
      job.await(nanosLeft());
    }
    return new ArrayList<>(jobs);
  }

  T any() throws InterruptedException, ExecutionException, TimeoutException {
    if (jobs.isEmpty()) {
      throw new IllegalArgumentException("invokeAny needs at least one task.");
    }
    Deque<Job<T>> undecided = new ArrayDeque<>(jobs);
    while (true) {
      Job<T> job = undecided.remove();
      if (job.await(Math.min(nanosLeft(), ROUND_NANOS / (undecided.size() + 1) + 1))) {
        try {
          return job.get();
        } catch (ExecutionException | CancellationException e) {
          if (undecided.isEmpty()) {
            throw e instanceof ExecutionException failed ? failed : new ExecutionException(e);
          }
        }
      } else if (nanosLeft() > 0) {
        undecided.add(job);
      } else {
        throw new TimeoutException();
      }
    }
  }

  private long nanosLeft() {
    return limitNanos - (System.nanoTime() - start);
  }

  @Override
  public void close() {
    jobs.stream().filter(job -> !job.isDone()).forEach(job -> job.cancel(true));
  }
}
