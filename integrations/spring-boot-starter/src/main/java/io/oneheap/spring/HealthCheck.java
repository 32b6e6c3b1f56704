package io.oneheap.spring;

import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import io.oneheap.spring.session.Headroom;
import io.oneheap.spring.warmup.WarmUp;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.springframework.beans.factory.ObjectProvider;

/** Up while each stripe's active answers this node. An empty snapshot asks them all. */
final class HealthCheck {
  private static final int LIMIT_SECONDS = 2;

  private final Heap heap;
  private final Liveness liveness;
  private final ObjectProvider<WarmUp> warmUps;

  /** A call stalls during an outage, so it has a thread of its own, and probes share it. */
  private Future<?> question = CompletableFuture.completedFuture(true);

  /** What the health indicators of Spring Boot 3 and 4 both report. */
  record Result(String status, Map<String, Object> details) {}

  HealthCheck(Heap heap, Liveness liveness, ObjectProvider<WarmUp> warmUps) {
    this.warmUps = warmUps;
    this.liveness = liveness;
    this.heap = heap;
  }

  Result run() {
    String reason = liveness.whyRestartIsNeeded();
    if (reason != null) {
      return down(reason);
    } else if (warmUps.stream().anyMatch(WarmUp::isUnderWay)) {
      return new Result("OUT_OF_SERVICE", Map.of("reason", "This node is warming up."));
    }
    try {
      ask().get(LIMIT_SECONDS, TimeUnit.SECONDS);
      return served();
    } catch (TimeoutException e) {
      return down("The heap, or one of its stripes, did not answer in " + LIMIT_SECONDS + " s.");
    } catch (ExecutionException e) {
      return down(String.valueOf(e.getCause()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return down("The check was interrupted.");
    }
  }

  /**
   * Spring leaves a status that it does not know out of the application's. So a balancer keeps the
   * node, which still serves those who have a session.
   */
  private Result served() {
    long cachedBytes = heap.statistics().cachedBytes();
    int percent = heap instanceof FrameworkHooks hooks ? hooks.percentFull() : 0;
    if (percent == 0) {
      return new Result("UP", Map.of("cachedBytes", cachedBytes));
    }
    String sessions = percent < Headroom.CLOSED_PERCENT ? "admitted" : "refused";
    return new Result(
        "NEARLY_FULL",
        Map.of("cachedBytes", cachedBytes, "percentFull", percent, "newSessions", sessions));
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
