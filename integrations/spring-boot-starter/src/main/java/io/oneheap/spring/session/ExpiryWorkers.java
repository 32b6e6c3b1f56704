package io.oneheap.spring.session;

import static java.util.Objects.requireNonNull;

import io.oneheap.spring.stored.Timetable.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;
import org.springframework.util.function.ThrowingSupplier;

/**
 * The threads that settle the timetable's entries. Nothing waits for one that has begun to tell a
 * session's listeners, and another takes its place if those are slow. Thread-safe.
 */
final class ExpiryWorkers {
  private static final Log LOG = LogFactory.getLog(ExpiryWorkers.class);

  /** Bounds the share of the servers that expiry can take from requests. */
  private static final int PLACES = 16;

  /** Any less, and a backlog would pile ever more threads on a database that is only busy. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final Duration TO_WARN = Duration.ofSeconds(10);
  private static final long POLL_MILLIS = 100;

  private final Executor threads;
  private final int mostStuck;
  private final Settling settling;
  private final Consumer<Throwable> failures;
  private final Semaphore places = new Semaphore(PLACES);

  /** The jobs whose listeners are running. */
  private final Set<Job> telling = ConcurrentHashMap.newKeySet();

  /** The same, once they have lost their places. */
  private final Set<Job> stuck = ConcurrentHashMap.newKeySet();

  /** Ends an entry's session, or files it again. */
  interface Settling {
    /** It calls {@code beforeListeners} if it will end the session. */
    void settle(Entry entry, Runnable beforeListeners);
  }

  ExpiryWorkers(Executor threads, int mostStuck, Settling settling, Consumer<Throwable> failures) {
    this.threads = threads;
    this.mostStuck = mostStuck;
    this.settling = settling;
    this.failures = failures;
  }

  boolean areTooManyStuck() {
    return stuck.size() >= mostStuck;
  }

  /** Returns the entries that have failed, have not begun, or are still with their listeners. */
  List<Entry> settleAll(List<Entry> entries) {
    List<Job> jobs = new ArrayList<>();
    for (Entry entry : entries) {
      Job job = new Job(entry);
      jobs.add(job);
      if (takePlace()) {
        start(job);
      } else {
        job.passed.complete(true);
      }
    }
    jobs.forEach(job -> ThrowingSupplier.of(job.passed::get).get());
    return jobs.stream().filter(job -> !job.isSettled).map(job -> job.entry).toList();
  }

  private void start(Job job) {
    try {
      threads.execute(job);
    } catch (RuntimeException | Error e) {
      places.release();
      throw e;
    }
  }

  private boolean takePlace() {
    while (!areTooManyStuck()) {
      if (ThrowingSupplier.of(() -> places.tryAcquire(POLL_MILLIS, TimeUnit.MILLISECONDS)).get()) {
        return true;
      }
      replaceStuck();
    }
    return false;
  }

  /** Frees the places of slow listeners, and logs where one of them is. */
  synchronized void replaceStuck() {
    for (Job job : List.copyOf(telling)) {
      if (job.hasToldFor(PATIENCE)) {
        telling.remove(job);
        stuck.add(job);
        places.release();
      }
    }
    if (stuck.stream().noneMatch(job -> job.isLogged)) {
      stuck.stream().filter(job -> job.hasToldFor(TO_WARN)).findAny().ifPresent(Job::log);
    }
  }

  private synchronized void finish(Job job) {
    telling.remove(job);
    if (!stuck.remove(job)) {
      places.release();
    }
  }

  private final class Job implements Runnable {
    final Entry entry;

    /** Completes once its page need not wait for it. */
    final CompletableFuture<Boolean> passed = new CompletableFuture<>();

    volatile boolean isSettled;

    /** Written before the job is in {@link #telling}. */
    private @Nullable Thread thread;

    private long tellingNanos;

    /** The workers' monitor guards it. */
    private boolean isLogged;

    Job(Entry entry) {
      this.entry = entry;
    }

    @Override
    public void run() {
      try {
        settling.settle(entry, this::beginTelling);
        isSettled = true;
      } catch (RuntimeException | Error e) {
        failures.accept(e);
      } finally {
        finish(this);
        passed.complete(true);
      }
    }

    private void beginTelling() {
      thread = Thread.currentThread();
      tellingNanos = System.nanoTime();
      telling.add(this);
      passed.complete(true);
    }

    boolean hasToldFor(Duration time) {
      return System.nanoTime() - tellingNanos > time.toNanos();
    }

    void log() {
      isLogged = true;
      Throwable where = new Throwable("The stack of " + thread);
      where.setStackTrace(requireNonNull(thread).getStackTrace());
      LOG.warn(
          "An expired web session has waited for over %d s to end, most likely for a listener. Others go on expiring, unless %d wait like this."
              .formatted(TO_WARN.toSeconds(), mostStuck),
          where);
    }
  }
}
