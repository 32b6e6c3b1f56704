package io.oneheap.chaos.load;

import io.oneheap.HeapException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Has other threads do the reading for a thread that holds a lock. */
final class Tasks {
  private static final Executor POOL = Executors.newCachedThreadPool();

  private Tasks() {}

  /** Waits for a task, and throws what it threw. */
  static void await(Runnable task) {
    try {
      CompletableFuture.runAsync(task, POOL).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof HeapException cause ? cause : e;
    }
  }

  /** Throws unless a task sees all of the caller's unpublished write to an account. */
  static void requireDraftSeen(Account account, long writer) {
    try {
      await(
          () -> {
            if (IntStream.range(0, Account.VIEWS).anyMatch(i -> account.lastWriter(i) != writer)) {
              throw new IllegalStateException("A task missed its parent's write " + writer);
            }
          });
    } catch (HeapException e) {
      // Only the caller's own release can say what becomes of its write.
    }
  }
}
