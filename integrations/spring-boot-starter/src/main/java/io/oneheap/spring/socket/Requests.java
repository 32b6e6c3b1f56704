package io.oneheap.spring.socket;

import io.oneheap.spring.output.ResponseGate;
import io.oneheap.spring.output.Senders;
import jakarta.servlet.ServletRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What sockets ask about the node's requests. Thread-safe. */
public interface Requests {
  /**
   * Follows whoever sends on one socket. {@code holdBack} gets each save that output must await.
   */
  Senders senders(Consumer<CompletableFuture<?>> holdBack, Consumer<Throwable> fail);

  /** Returns whether this thread is running a request's dispatch. */
  boolean isDispatching();

  /** Returns null if the request has not passed the session filter. */
  @Nullable ResponseGate gateOf(ServletRequest request);
}
