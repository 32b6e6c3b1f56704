package io.oneheap.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The threads that do the slow steps of TLS. They take the link that has got furthest, and then the
 * newest. In order of arrival, a crowd of callers would each give up just before their last step.
 */
final class Handshakers {
  private static final int THREADS = 2;

  private record Step(long progress, long arrival, Runnable work)
      implements Runnable, Comparable<Step> {
    @Override
    public void run() {
      work.run();
    }

    @Override
    public int compareTo(Step other) {
      return progress == other.progress
          ? Long.compare(other.arrival, arrival)
          : Long.compare(other.progress, progress);
    }
  }

  private final AtomicLong arrivals = new AtomicLong();
  private final ExecutorService threads;

  Handshakers(String threadName) {
    threads =
        new ThreadPoolExecutor(
            THREADS,
            THREADS,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            new DefaultThreadFactory(threadName, true),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** {@code progress} counts the link's earlier steps. After {@link #close} this does nothing. */
  void execute(long progress, Runnable work) {
    threads.execute(new Step(progress, arrivals.incrementAndGet(), work));
  }

  void close() {
    threads.shutdownNow();
  }
}
