package io.oneheap.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Threads that read and write sockets for a busy one. Waking a thread costs about as much as one
 * such chore, so another is woken only for a backlog, and by one that is awake already.
 */
final class SocketHelpers implements Executor {
  private static final int BACKLOG_PER_THREAD = 8;
  private static final long LINGER_NANOS = 600_000;

  /** A chore that finds none begun for this long gets another thread. */
  private static final long LONG_CHORE_NANOS = 500_000;

  private final int count;
  private final ThreadPoolExecutor threads;
  private final Queue<Runnable> chores = new ConcurrentLinkedQueue<>();
  private final AtomicInteger backlog = new AtomicInteger();
  private final AtomicInteger awake = new AtomicInteger();
  private volatile boolean lingers;

  /** When a thread was last woken, or began a chore. */
  private volatile long begunNanos;

  SocketHelpers(String threadName, int count) {
    this.count = count;
    threads =
        new ThreadPoolExecutor(
            count,
            count,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(threadName, true),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Says whether the last thread stays awake for as long as chores keep coming. */
  void setLingering(boolean stays) {
    if (lingers != stays) { // A store would take the cache line from the thread that lingers.
      lingers = stays;
    }
  }

  /** Returns whether handing over a chore would wake nobody. */
  boolean isAwake() {
    return awake.get() > 0;
  }

  boolean hasBacklog() {
    return backlog.get() > 0;
  }

  @Override
  public void execute(Runnable chore) {
    backlog.incrementAndGet();
    chores.add(chore);
    int working = awake.get();
    if (working == 0 || System.nanoTime() - begunNanos > LONG_CHORE_NANOS) {
      wakeOneMoreThan(working);
    }
  }

  /** If the count has changed, the thread that changed it has yet to look at the queue. */
  private void wakeOneMoreThan(int working) {
    if (working < count && awake.compareAndSet(working, working + 1)) {
      begunNanos = System.nanoTime();
      threads.execute(this::work);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // Yielding only gives way on a crowded machine.
  private void work() {
    try {
      while (true) {
        Runnable chore = chores.poll();
        if (chore != null) {
          run(chore);
        } else if (lingers && awake.get() == 1 && System.nanoTime() - begunNanos < LINGER_NANOS) {
          Thread.yield();
        } else {
          return;
        }
      }
    } finally {
      int others = awake.decrementAndGet();
      if (!chores.isEmpty()) {
        wakeOneMoreThan(others);
      }
    }
  }

  private void run(Runnable chore) {
    begunNanos = System.nanoTime();
    int working = awake.get();
    if (backlog.decrementAndGet() > BACKLOG_PER_THREAD * working) {
      wakeOneMoreThan(working);
    }
    chore.run();
  }

  void shutdown() {
    lingers = false;
    threads.shutdown();
  }
}
