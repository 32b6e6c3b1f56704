package io.oneheap.spring.session;

import io.oneheap.spring.output.ContainerPool;
import io.oneheap.spring.support.Chores;
import jakarta.servlet.http.HttpServletRequest;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Gives the container's pool a further thread for each request that must wait beyond the bound. A
 * chore resizes the pool, since a thread that a request starts would be its task. Thread-safe.
 */
final class SpareThreads {
  private static final Duration PAUSE = Duration.ofMillis(10);

  private final Map<ContainerPool, Loans> pools = new ConcurrentHashMap<>();
  private final Semaphore changes = new Semaphore(0);

  private static final class Loans {
    final AtomicInteger wanted = new AtomicInteger();

    /** Only the chore uses this. */
    int made;
  }

  void start(Chores chores) {
    chores.repeat("Resizing the container's pool of threads", PAUSE, this::resize);
  }

  /** Returns what takes the thread back, or null if the pool has had the most or cannot grow. */
  @Nullable Runnable lend(HttpServletRequest request, int most) {
    ContainerPool pool = ContainerPool.of(request);
    if (pool == null) {
      return null;
    }
    AtomicInteger wanted = pools.computeIfAbsent(pool, any -> new Loans()).wanted;
    if (wanted.getAndUpdate(now -> Math.min(now + 1, most)) >= most) {
      return null;
    }
    changes.release();
    return () -> {
      wanted.decrementAndGet();
      changes.release();
    };
  }

  private void resize() throws InterruptedException {
    changes.acquire();
    changes.drainPermits();
    pools.forEach(
        (pool, loans) -> {
          int change = loans.wanted.get() - loans.made;
          pool.resizeBy(change);
          loans.made += change;
          pool.startThreads(change);
        });
  }
}
