package io.oneheap.spring.output;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * What a {@link ResponseGate} asks of its request. The <i>dispatcher</i> is the container's thread,
 * while it runs a dispatch of the request. Thread-safe.
 */
public interface GatedRequest {
  boolean isOpen();

  /** Returns whether this thread is the dispatcher. */
  boolean isDispatching();

  boolean hasDispatcher();

  /** Returns whether only another thread, the dispatcher, can save this request now. */
  boolean awaitsDispatcher();

  /** Returns whether the dispatch under way has called {@code startAsync}. */
  boolean wentAsync();

  /** Saves what a thread other than the dispatcher has written under the locks that it holds. */
  void saveOtherThread();

  /** Has this thread work for the request, until it runs the result. */
  Runnable enter();

  /** Runs {@code dispatch}, unless a failure has ended the request. */
  void dispatch(Runnable dispatch);

  /** Follows the other requests that write to this one's response. */
  Senders senders(Consumer<CompletableFuture<?>> holdBack, Consumer<Throwable> fail);

  boolean hasFailed();

  /** Throws {@link IllegalStateException} if the request has failed. */
  void requireUnfailed();

  void fail(RuntimeException cause);

  /** Ends a failed asynchronous request, since the program might never do so. */
  void endAsFailed(Exception cause);
}
