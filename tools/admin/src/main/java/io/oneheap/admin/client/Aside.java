package io.oneheap.admin.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Asks several servers at once, so that a silent one delays no other. */
public final class Aside {
  private Aside() {}

  /** Starts work that blocks, on a thread of its own. */
  public static <T> CompletableFuture<T> run(Supplier<T> work) {
    return CompletableFuture.supplyAsync(
        work,
        task -> {
          Thread thread = new Thread(task, "oneheap-ask");
          thread.setDaemon(true);
          thread.start();
        });
  }
}
