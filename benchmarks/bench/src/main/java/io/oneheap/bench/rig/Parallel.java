package io.oneheap.bench.rig;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Does steps that mostly wait side by side, each on a thread. The first failure is thrown at once.
 */
final class Parallel {
  private Parallel() {}

  static <T> void forEach(List<T> items, Consumer<T> step) {
    map(
        items,
        item -> {
          step.accept(item);
          return item;
        });
  }

  static <T, R> List<R> map(List<T> items, Function<T, R> step) {
    CompletableFuture<Void> failed = new CompletableFuture<>();
    List<CompletableFuture<R>> steps =
        items.stream()
            .map(item -> CompletableFuture.supplyAsync(() -> step.apply(item), Parallel::start))
            .map(one -> one.whenComplete((result, failure) -> passOn(failure, failed)))
            .toList();
    try {
      CompletableFuture.anyOf(
              failed, CompletableFuture.allOf(steps.toArray(CompletableFuture[]::new)))
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    return steps.stream().map(CompletableFuture::join).toList();
  }

  private static void passOn(@Nullable Throwable failure, CompletableFuture<Void> failed) {
    if (failure != null) {
      failed.completeExceptionally(failure);
    }
  }

  private static void start(Runnable work) {
    Thread thread = new Thread(work);
    thread.setDaemon(true);
    thread.start();
  }
}
