package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What waits for a thread's block to save its writes. Thread-safe. */
final class BlockFollowers {
  private final FrameworkHooks hooks;

  @SuppressWarnings("ThreadLocalUsage") // One for each store, and emptied after each block.
  private final ThreadLocal<CompletableFuture<Boolean>> saved = new ThreadLocal<>();

  /** Spares other threads' releases the look-up. */
  private final AtomicInteger threads = new AtomicInteger();

  BlockFollowers(FrameworkHooks hooks) {
    this.hooks = hooks;
  }

  /** Returns what ends once this thread's writes are saved, or null if they are. */
  @Nullable CompletableFuture<?> add() {
    if (saved.get() == null && hooks.unsavedWrites().getAsBoolean()) {
      saved.set(new CompletableFuture<>());
      threads.incrementAndGet();
    }
    return saved.get();
  }

  /** This thread has left a lock. */
  void released(boolean hasFailed) {
    CompletableFuture<Boolean> own = threads.get() == 0 ? null : saved.get();
    if (own == null
        || (!hasFailed && hooks.situation().locks() > 0 && hooks.unsavedWrites().getAsBoolean())) {
      return;
    }
    saved.remove();
    threads.decrementAndGet();
    if (hasFailed) {
      own.completeExceptionally(new IllegalStateException("A block's writes were dropped."));
    } else {
      own.complete(true);
    }
  }
}
