package io.oneheap.junit;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A task that a node is running. */
public final class Pending<T> {
  private static final Duration LIMIT = Duration.ofMinutes(3);

  private final CompletableFuture<T> outcome;

  Pending(CompletableFuture<T> outcome) {
    this.outcome = outcome;
  }

  public boolean isDone() {
    return outcome.isDone();
  }

  /**
   * Returns the task's result, or throws what it threw, with the node's stack trace. A checked
   * exception comes as the cause of an {@link IllegalStateException}.
   */
  public T get() {
    try {
      return outcome.get(LIMIT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException unchecked) {
        throw unchecked;
      }
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new IllegalStateException(e.getCause());
    } catch (TimeoutException | InterruptedException e) {
      throw new AssertionError("The task did not finish", e);
    }
  }
}
