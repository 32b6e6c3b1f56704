package io.oneheap.junit;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** A task that a node is running. */
public final class Pending<T> {
  private static final Duration LIMIT = Duration.ofMinutes(3);

  private final CompletableFuture<T> outcome;
  private final Supplier<String> stacks;

  Pending(CompletableFuture<T> outcome, Supplier<String> stacks) {
    this.outcome = outcome;
    this.stacks = stacks;
  }

  public boolean isDone() {
    return outcome.isDone();
  }

  /** Returns the stacks of the node's threads, with the task's first. */
  public String stacks() {
    return stacks.get();
  }

  /**
   * Returns the task's result, or throws what it threw, with the node's stack trace. A checked
   * exception comes as the cause of an {@link IllegalStateException}. After three minutes it fails
   * with the {@link #stacks}.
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
      throw new AssertionError("The task did not finish. " + stacks(), e);
    }
  }
}
