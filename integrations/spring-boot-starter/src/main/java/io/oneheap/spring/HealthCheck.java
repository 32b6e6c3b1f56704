package io.oneheap.spring;

import io.oneheap.Heap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Up while each stripe's active answers this node. An empty snapshot asks them all. */
final class HealthCheck {
  private static final int LIMIT_SECONDS = 2;

  private final Heap heap;
  private final Liveness liveness;

  /** A call stalls during an outage, so it has a thread of its own, and probes share it. */
  private Future<?> question = CompletableFuture.completedFuture(true);

  /** What the health indicators of Spring Boot 3 and 4 both report. */
  record Result(String status, Map<String, Object> details) {}

  HealthCheck(Heap heap, Liveness liveness) {
    this.liveness = liveness;
    this.heap = heap;
  }

  Result run() {
    String reason = liveness.whyRestartIsNeeded();
    if (reason != null) {
      return down(reason);
    }
    try {
      ask().get(LIMIT_SECONDS, TimeUnit.SECONDS);
      return new Result("UP", Map.of("cachedBytes", heap.statistics().cachedBytes()));
    } catch (TimeoutException e) {
      return down("The heap, or one of its stripes, did not answer in " + LIMIT_SECONDS + " s.");
    } catch (ExecutionException e) {
      return down(String.valueOf(e.getCause()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return down("The check was interrupted.");
    }
  }

  private static Result down(String error) {
    return new Result("DOWN", Map.of("error", error));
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
