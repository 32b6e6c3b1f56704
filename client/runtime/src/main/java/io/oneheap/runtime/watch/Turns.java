package io.oneheap.runtime.watch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.oneheap.HeapUnavailableException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.PartlySavedException;
import io.oneheap.node.engine.moments.MomentFailures;
import io.oneheap.node.object.NodeThread;
import io.oneheap.node.section.Failures;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Runs jobs on a few threads. A job's runs never overlap, and the requests that come before a run
 * starts are merged. A slow job gives up its place among the quick ones. Thread-safe.
 */
final class Turns {
  private static final System.Logger LOG = System.getLogger(Turns.class.getName());
  private static final int QUICK_THREADS = 16;
  private static final int MOST_THREADS = 1024;
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(20);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);

  /** How often in a row a run that loses its moment is repeated. */
  private static final int MOST_REPEATS = 12;

  /** Work that runs with its maker's context class loader. */
  static final class Job {
    private final Runnable work;
    private final @Nullable ClassLoader loader = Thread.currentThread().getContextClassLoader();
    private boolean isRequested;

    /** Whether it is queued, is running or awaits a retry. */
    private boolean isUnderWay;

    private boolean wasSlow;
    private boolean hasFailed;
    private int repeats;

    /** When it started, or began to await a retry. */
    private long sinceNanos;

    Job(Runnable work) {
      this.work = work;
    }
  }

  private final Queue<Job> quick = new ArrayDeque<>();
  private final Queue<Job> slow = new ArrayDeque<>();

  // Both of these are in order of time.
  private final Queue<Job> justStarted = new ArrayDeque<>();
  private final Queue<Job> toRetry = new ArrayDeque<>();

  private int running;

  /** Has a run start after this call. */
  synchronized void request(Job job) {
    job.isRequested = true;
    if (!job.isUnderWay) {
      enqueue(job);
      notifyAll();
    }
  }

  private void enqueue(Job job) {
    job.isUnderWay = true;
    (job.wasSlow ? slow : quick).add(job);
  }

  /** Never returns. Only this thread uses the pool, so no run is a task of the program's. */
  void dispatch() {
    Executor threads = Executors.newCachedThreadPool(work -> new NodeThread(work, "oneheap-watch"));
    while (true) {
      Job job = next();
      threads.execute(() -> run(job));
    }
  }

  @SuppressWarnings("EmptyCatch")
  private synchronized Job next() {
    while (true) {
      long now = System.nanoTime();
      justStarted.removeIf(job -> now - job.sinceNanos >= SLOW_NANOS);
      while (!toRetry.isEmpty() && now - toRetry.element().sinceNanos >= RETRY_NANOS) {
        enqueue(toRetry.remove());
      }
      if (!quick.isEmpty() && justStarted.size() < QUICK_THREADS && running < MOST_THREADS) {
        justStarted.add(quick.element());
        return start(quick.remove(), now);
      } else if (!slow.isEmpty() && running < MOST_THREADS / 2) {
        return start(slow.remove(), now);
      }
      try {
        boolean isIdle = quick.isEmpty() && toRetry.isEmpty();
        NANOSECONDS.timedWait(this, isIdle ? Long.MAX_VALUE : SLOW_NANOS);
      } catch (InterruptedException e) {
        // Nothing ends this thread.
      }
    }
  }

  private Job start(Job job, long now) {
    job.isRequested = false;
    job.sinceNanos = now;
    running++;
    return job;
  }

  private void run(Job job) {
    boolean isCutShort = false;
    try {
      Thread.currentThread().setContextClassLoader(job.loader);
      job.work.run();
      job.hasFailed = false;
    } catch (HeapUnavailableException | LeaseExpiredException | PartlySavedException e) {
      isCutShort = !Shared.node().health().hasLeft() && mayRepeat(job, e);
    } catch (Throwable e) {
      logFailure(job, e);
    } finally {
      Thread.currentThread().setContextClassLoader(null);
      end(job, isCutShort);
    }
  }

  private static boolean mayRepeat(Job job, RuntimeException failure) {
    if (Failures.isFault(failure) || !Shared.node().health().isServed()) {
      return true; // The node itself reports an outage.
    } else if (MomentFailures.isTooOld(failure) || job.repeats++ == MOST_REPEATS) {
      logFailure(job, failure);
      return false;
    }
    LOG.log(System.Logger.Level.WARNING, "A watch's call will be made again. " + failure);
    return true;
  }

  private static void logFailure(Job job, Throwable failure) {
    if (!job.hasFailed) { // A busy object would fill the log.
      job.hasFailed = true;
      LOG.log(
          System.Logger.Level.WARNING, "A watch's call has failed. The watch goes on.", failure);
    }
  }

  private synchronized void end(Job job, boolean isCutShort) {
    long now = System.nanoTime();
    running--;
    justStarted.remove(job);
    job.wasSlow = now - job.sinceNanos >= SLOW_NANOS;
    job.repeats = isCutShort ? job.repeats : 0;
    if (isCutShort) {
      job.sinceNanos = now;
      toRetry.add(job);
    } else if (job.isRequested) {
      enqueue(job);
    } else {
      job.isUnderWay = false;
    }
    notifyAll();
  }
}
