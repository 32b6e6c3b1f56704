package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks;
import io.oneheap.HeapUnavailableException;
import io.oneheap.OutcomeUnknownException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets one request wait out the node's time limit only once. Filters, exception handlers and the
 * error page all ask for the session again, and each would wait as long. Thread-safe.
 */
final class Outage {
  private final FrameworkHooks hooks;
  private volatile @Nullable Throwable gaveUp;

  Outage(FrameworkHooks hooks) {
    this.hooks = hooks;
  }

  /** Notes whether the request failed for want of the servers. */
  void note(Throwable failure) {
    for (Throwable cause : Causes.of(failure).toList()) {
      if (cause instanceof HeapUnavailableException || cause instanceof OutcomeUnknownException) {
        gaveUp = cause;
      }
    }
  }

  /** Throws at once if the request has given up on the servers, and they are still away. */
  <T extends @Nullable Object> T unlessStalled(Supplier<T> use) {
    Throwable earlier = gaveUp;
    if (earlier != null && !hooks.isServed()) {
      HeapUnavailableException again =
          new HeapUnavailableException(
              "This request has already waited for the heap in vain. " + earlier.getMessage());
      again.initCause(earlier);
      throw again;
    } else if (earlier != null) {
      gaveUp = null; // A program may keep its session through later outages.
    }
    try {
      return use.get();
    } catch (RuntimeException e) {
      note(e);
      throw e;
    }
  }
}
