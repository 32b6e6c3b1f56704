package io.oneheap.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Two threads that write sockets for a busy one. Waking a thread costs the waker half as much as a
 * write. So one of them can <i>linger</i>: it stays awake for as long as writes keep coming, and
 * wakes the other itself.
 */
final class Writers {
  private static final long LINGER_NANOS = 600_000;

  /** A write that finds another this long under way goes to the second thread. */
  private static final long LONG_WRITE_NANOS = 100_000;

  private final ExecutorService threads;
  private final Queue<Runnable> writes = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isLingering = new AtomicBoolean();
  private final AtomicBoolean isHelped = new AtomicBoolean();

  /** When the thread that lingers last began or ended a write, or looked for one. */
  private volatile long lookedNanos;

  Writers(String threadName) {
    threads = Executors.newFixedThreadPool(2, new DefaultThreadFactory(threadName, true));
  }

  void execute(Runnable write) {
    threads.execute(write);
  }

  /** Like {@link #execute}, for a caller that will soon have more, and has a processor to spare. */
  void executeAndLinger(Runnable write) {
    writes.add(write);
    if (!startLingering() && System.nanoTime() - lookedNanos > LONG_WRITE_NANOS) {
      callHelper();
    }
  }

  private boolean startLingering() {
    boolean starts = !isLingering.get() && isLingering.compareAndSet(false, true);
    if (starts) {
      lookedNanos = System.nanoTime();
      threads.execute(this::linger);
    }
    return starts;
  }

  @SuppressWarnings("ThreadPriorityCheck") // Yielding only gives way on a crowded machine.
  private void linger() {
    try {
      for (long wroteNanos = System.nanoTime(); ; ) {
        long nowNanos = System.nanoTime();
        lookedNanos = nowNanos;
        Runnable write = writes.poll();
        if (write != null) {
          if (!writes.isEmpty()) {
            callHelper();
          }
          write.run();
          wroteNanos = System.nanoTime();
        } else if (nowNanos - wroteNanos < LINGER_NANOS) {
          Thread.yield();
        } else {
          return;
        }
      }
    } finally {
      isLingering.set(false);
      if (!writes.isEmpty() && !threads.isShutdown()) {
        startLingering();
      }
    }
  }

  private void callHelper() {
    if (!threads.isShutdown() && !isHelped.get() && isHelped.compareAndSet(false, true)) {
      threads.execute(this::help);
    }
  }

  /** What it misses as it ends, the thread that lingers will find. */
  private void help() {
    try {
      for (Runnable write; (write = writes.poll()) != null; ) {
        write.run();
      }
    } finally {
      isHelped.set(false);
    }
  }

  void shutdown() {
    threads.shutdown();
  }
}
