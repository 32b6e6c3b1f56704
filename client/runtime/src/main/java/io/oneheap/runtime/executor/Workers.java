package io.oneheap.runtime.executor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.node.object.NodeThread;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.sharing.Shared;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The threads that make one agenda's runs on this node, and the runs that wait for them. The JDK's
 * pools and queues would make each run a task of the thread that filed it, and show it that
 * thread's drafts. Thread-safe.
 */
final class Workers {
  /** Each run waits for a save, so it takes many threads to keep a stripe busy. */
  private static final int MOST_THREADS = 64;

  private static final long IDLE_NANOS = SECONDS.toNanos(60);
  private static final long BEHIND_NANOS = MILLISECONDS.toNanos(250);

  private static final long STUCK_NANOS = SECONDS.toNanos(1);

  /** A wait is in steps of at most this, since the date can jump. */
  private static final long STEP_NANOS = SECONDS.toNanos(1);

  /** How long a run that this node filed, and then offered to other nodes, is left to them. */
  private static final long OFFER_NANOS = SECONDS.toNanos(2);

  private static final long NEVER = Long.MAX_VALUE;
  private static final long AT_ONCE = Long.MIN_VALUE;

  private final String name;
  private final Function<Run, Attempt> attempts;
  private final @Nullable ClassLoader loader;
  private final PriorityQueue<Run> queue =
      new PriorityQueue<>(
          Comparator.<Run>comparingLong(run -> run.atNanos).thenComparingLong(run -> run.number));
  private final Map<Thread, Attempt> running = new HashMap<>();
  private int threads;
  private boolean lacksThread;
  private long added;
  private long lastStartNanos;

  /** Whether the last run was shipped, and so needed none of its locks on this node. */
  volatile boolean areShipping;

  /** The one idle thread that waits for the first run's time. */
  private @Nullable Thread timer;

  /** Runs that are due after this are left to other nodes. */
  private volatile long stopNanos = NEVER;

  Workers(String name, @Nullable ClassLoader loader, Function<Run, Attempt> attempts) {
    this.name = name;
    this.loader = loader;
    this.attempts = attempts;
  }

  synchronized void add(Run run) {
    if (run.dueHereNanos > stopNanos) {
      run.sheet.leave(run);
      return;
    }
    run.number = added++;
    queue.add(run);
    if (run.equals(queue.peek())) {
      timer = null;
      wakeOne();
    }
  }

  @SuppressWarnings("NakedNotify")
  private void wakeOne() {
    if (threads > running.size()) {
      notify();
    } else if (threads < MOST_THREADS && !lacksThread) {
      NodeThread thread = Shared.node().health().lastingThread("oneheap-task-" + name, this::work);
      thread.setContextClassLoader(loader);
      lacksThread = !thread.tryStart();
      threads += lacksThread ? 0 : 1;
    }
  }

  /** Tries again to start a thread, if the JVM had none to give. */
  synchronized void makeUpThreads() {
    if (lacksThread) {
      lacksThread = false;
      if (!queue.isEmpty()) {
        wakeOne();
      }
    }
  }

  private void work() {
    while (makeNextRun()) {}
  }

  /** It is a method of its own, so that an idle thread keeps no job from being freed. */
  private boolean makeNextRun() {
    Attempt attempt = take();
    if (attempt == null) {
      return false;
    }
    long retryNanos = Attempt.LEAVE;
    try {
      retryNanos = attempt.make();
      areShipping = attempt.isShipped;
    } finally {
      finish(attempt.run, retryNanos);
    }
    return true;
  }

  /** Returns null once this thread is not needed. */
  @SuppressWarnings("EmptyCatch")
  private @Nullable Attempt take() {
    Thread self = Thread.currentThread();
    long idleSince = System.nanoTime();
    while (true) {
      long now = HeapClock.nanos();
      synchronized (this) {
        Run first = queue.peek();
        boolean isDue = first != null && first.atNanos <= now;
        if (isDue && isOthersTurn(queue.remove(), now)) {
          continue;
        } else if (isDue) {
          Attempt attempt = attempts.apply(first);
          running.put(self, attempt);
          lastStartNanos = now;
          if (timer == null && !queue.isEmpty()) {
            wakeOne();
          }
          return attempt;
        }
        boolean keepsTime = first != null && timer == null;
        if (!keepsTime && (isStopping() || System.nanoTime() - idleSince > IDLE_NANOS)) {
          threads--;
          return null;
        }
        try {
          timer = keepsTime ? self : timer;
          NANOSECONDS.timedWait(
              this, keepsTime ? Math.min(first.atNanos - now, STEP_NANOS) : STEP_NANOS);
        } catch (InterruptedException e) {
          // It was meant for a task that has ended.
        } finally {
          timer = self.equals(timer) ? null : timer;
        }
      }
    }
  }

  /**
   * Deals with a run whose page has left this node's claim. The node still comes back to one that
   * it filed, so that its shutdown waits for all that it was given.
   */
  private boolean isOthersTurn(Run run, long now) {
    if (!run.sheet.isGivenUp() || run.hasWaitedForOthers) {
      return false;
    } else if (run.sheet.isOwn) {
      run.hasWaitedForOthers = true;
      run.atNanos = now + OFFER_NANOS;
      queue.add(run);
    }
    return true;
  }

  private void finish(Run run, long retryNanos) {
    long now = HeapClock.nanos();
    synchronized (this) {
      running.remove(Thread.currentThread());
      Thread.interrupted(); // It was meant for that task.
      if (retryNanos == Attempt.OVER) {
        run.sheet.end(run);
      } else if (retryNanos == Attempt.LEAVE || (isStopping() && run.faults > 0)) {
        run.sheet.leave(run);
      } else {
        run.atNanos = now + retryNanos;
        add(run);
      }
    }
  }

  /** Interrupts the runs whose jobs have been cancelled with an interrupt. */
  void interruptCancelled() {
    Map<Thread, Attempt> before;
    synchronized (this) {
      before = Map.copyOf(running);
    }
    before.forEach(
        (thread, attempt) -> {
          if (attempt.isSlow() && attempt.run.job.asksForInterrupt()) {
            interrupt(thread, attempt);
          }
        });
  }

  private synchronized void interrupt(Thread thread, Attempt attempt) {
    if (attempt.equals(running.get(thread)) && attempt.abandon()) {
      thread.interrupt();
    }
  }

  synchronized boolean isBehind(long now) {
    Run first = queue.peek();
    return first != null && first.atNanos < now - BEHIND_NANOS;
  }

  /** Tells whether runs are late, and slow tasks have kept every thread for a while. */
  synchronized boolean isStuck(long now) {
    return isBehind(now) && now - lastStartNanos > STUCK_NANOS;
  }

  /**
   * Tells whether to claim a page of this time. A node that is behind takes only far older work.
   */
  synchronized boolean hasTimeFor(long pageNanos, long now) {
    return !isStopping()
        && !isStuck(now)
        && pageNanos <= now + Dispatcher.AHEAD_NANOS
        && (!isBehind(now) || pageNanos < queue.element().atNanos - 2 * Dispatcher.AHEAD_NANOS);
  }

  synchronized void stopAfter(long lastNanos) {
    stopNanos = Math.min(stopNanos, lastNanos);
    List<Run> waiting = List.copyOf(queue);
    queue.clear();
    waiting.stream().sorted(queue.comparator()).forEach(this::add);
    notifyAll();
  }

  synchronized void stopNow() {
    stopAfter(AT_ONCE);
    running.forEach(this::interrupt);
  }

  boolean isStopping() {
    return stopNanos != NEVER;
  }

  synchronized boolean hasStopped() {
    return isStopping() && queue.isEmpty() && running.isEmpty();
  }
}
