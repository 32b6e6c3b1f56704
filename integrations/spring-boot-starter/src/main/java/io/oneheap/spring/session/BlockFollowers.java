package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What waits for a thread's block to save its writes. Thread-safe. */
final class BlockFollowers {
  private final FrameworkHooks hooks;

  @SuppressWarnings("ThreadLocalUsage") // One for each store, and emptied after each block.
  private final ThreadLocal<List<Follower>> waiting = new ThreadLocal<>();

  /** Spares other threads' releases the look-up. */
  private final AtomicInteger threads = new AtomicInteger();

  /** Its flags can be read without ending the moment of a page. */
  static final class Follower {
    final long sinceNanos = System.nanoTime();
    final CompletableFuture<Boolean> saved = new CompletableFuture<>();
    volatile boolean hasFailed;
    volatile boolean isOver;
    private boolean isUndone;

    private void end(boolean isDropped) {
      hasFailed = isDropped || isUndone;
      isOver = true;
      if (hasFailed) {
        saved.completeExceptionally(new IllegalStateException("A block's writes were dropped."));
      } else {
        saved.complete(true);
      }
    }
  }

  BlockFollowers(FrameworkHooks hooks) {
    this.hooks = hooks;
  }

  /** Returns null if this thread's writes are saved. */
  @Nullable Follower addIfUnsaved() {
    return hooks.unsavedWrites().getAsBoolean() ? add() : null;
  }

  /** For a block that has changed something, and so also fails if an atomic body is undone. */
  Follower addForChanges() {
    Follower follower = add();
    hooks.ifUndone(() -> follower.isUndone = true);
    return follower;
  }

  private Follower add() {
    if (waiting.get() == null) {
      waiting.set(new ArrayList<>());
      threads.incrementAndGet();
    }
    Follower follower = new Follower();
    waiting.get().add(follower);
    return follower;
  }

  /** Leaves out what a request has written under only the locks that it keeps. */
  boolean hasBlockWritten(@Nullable Visit visit) {
    return hooks.locksWrittenUnder() > (visit == null ? 0 : visit.requestsLocks());
  }

  /** This thread has left a lock, or has saved. */
  void released(boolean hasFailed) {
    List<Follower> own = threads.get() == 0 ? null : waiting.get();
    if (own == null
        || (!hasFailed && hooks.situation().locks() > 0 && hooks.unsavedWrites().getAsBoolean())) {
      return;
    }
    waiting.remove();
    threads.decrementAndGet();
    own.forEach(follower -> follower.end(hasFailed));
  }
}
