package io.oneheap.spring;

import io.oneheap.Heap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.springframework.boot.health.contributor.AbstractHealthIndicator;
import org.springframework.boot.health.contributor.Health;

/** Up while the active answers this node. An empty snapshot is one round trip to it. */
final class OneHeapHealthIndicator extends AbstractHealthIndicator {
  private static final int LIMIT_SECONDS = 2;

  private final Heap heap;

  /** A call stalls during an outage, so it has a thread of its own, and probes share it. */
  private Future<?> question = CompletableFuture.completedFuture(true);

  OneHeapHealthIndicator(Heap heap) {
    super("The OneHeap health check failed");
    this.heap = heap;
  }

  @Override
  protected void doHealthCheck(Health.Builder health)
      throws InterruptedException, ExecutionException {
    try {
      ask().get(LIMIT_SECONDS, TimeUnit.SECONDS);
      health.up().withDetail("cachedBytes", heap.statistics().cachedBytes());
    } catch (TimeoutException e) {
      health.down().withDetail("error", "No server answered in " + LIMIT_SECONDS + " s.");
    }
  }

  private synchronized Future<?> ask() {
    if (question.isDone()) {
      question =
          CompletableFuture.supplyAsync(
              () -> heap.snapshot(() -> true),
              task -> {
                Thread thread = new Thread(task, "oneheap-health");
                thread.setDaemon(true);
                thread.start();
              });
    }
    return question;
  }
}
