package io.oneheap.spring.session;

import io.oneheap.spring.output.Fence;
import io.oneheap.spring.output.ResponseGate;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;

/**
 * Ends an asynchronous request once: as the program asks, or as an error if it cannot be saved.
 * Thread-safe.
 */
final class AsyncPhase {
  private static final Log LOG = LogFactory.getLog(AsyncPhase.class);

  private final Visit visit;
  private final Fence fence;

  /** The container's own, so it is used only inside the fence. */
  private final HttpServletResponse response;

  /** Has what the program gave to the latest {@code startAsync}. Null before the first. */
  private volatile @Nullable AsyncEvent started;

  private volatile @Nullable SavingAsyncContext context;
  private volatile boolean aborting;

  /** The container completes a request after its error page, unless that goes asynchronous. */
  private volatile boolean hasErrorPage;

  /** Whether the program had given the response up before the error page began. */
  private volatile boolean isErrorPageAlone;

  /** Whether the dispatch under way has called {@code startAsync}. */
  private volatile boolean wentAsync;

  /** Set by whichever comes first after {@code startAsync}: {@code dispatch} or a failed save. */
  private final AtomicBoolean isHandedBack = new AtomicBoolean();

  /** The container has been told to complete the request, or is about to be. */
  private final AtomicBoolean isCompleted = new AtomicBoolean();

  AsyncPhase(Visit visit, Fence fence, HttpServletResponse response) {
    this.visit = visit;
    this.fence = fence;
    this.response = response;
  }

  boolean hasBegun() {
    return started != null;
  }

  boolean wentAsync() {
    return wentAsync;
  }

  void begin(AsyncContext wrapped, ServletRequest request, ServletResponse response) {
    if (hasErrorPage && isErrorPageAlone) {
      visit.failure().pardonAllThreads();
    }
    fence.beginAsync();
    started = new AsyncEvent(wrapped, request, response);
    wentAsync = true;
    hasErrorPage = false;
    isHandedBack.set(false);
    isCompleted.set(false);
  }

  void beginErrorPage() {
    hasErrorPage = true;
    isErrorPageAlone = started == null || (isHandedBack.get() && !isCompleted.get());
  }

  /** Returns whether the dispatch that now ends has gone asynchronous. */
  boolean endDispatch() {
    SavingAsyncContext began = wentAsync ? context : null;
    wentAsync = false;
    if (began != null) {
      began.container().addListener(fence); // After the program's, which may use the request.
    }
    return began != null;
  }

  AsyncContext wrap(AsyncContext container, Exchange exchange) {
    if (container instanceof SavingAsyncContext) {
      return container;
    }
    SavingAsyncContext known = context;
    if (known == null || !known.container().equals(container)) {
      known = new SavingAsyncContext(container, exchange);
      context = known;
    }
    return known;
  }

  /** A container refuses these questions once the request is complete, which may be our doing. */
  <T> T ask(Supplier<T> container, Function<AsyncEvent, T> ifFailed) {
    AsyncEvent known = started;
    if (known == null) {
      return container.get();
    }
    try {
      return fence.pass(container::get, () -> ifFailed.apply(known));
    } catch (IllegalStateException e) {
      if (!visit.hasEverFailed()) {
        throw e;
      }
      return ifFailed.apply(known);
    }
  }

  @Nullable AsyncEvent started() {
    return started;
  }

  /** Returns a wrapper of the latest {@code startAsync}, unless the container refuses its own. */
  <T> T supplied(Supplier<T> container, Function<AsyncEvent, T> wrapper) {
    T own = ask(container, wrapper);
    AsyncEvent known = started;
    return known == null ? own : wrapper.apply(known);
  }

  boolean isCompleted() {
    return isCompleted.get();
  }

  /** Returns whether the container has been told to end the request, and it has failed. */
  boolean hasEndedAsFailed() {
    return visit.hasEverFailed() && (isCompleted.get() || fence.isClosed());
  }

  /** Completes the request, as an error if it cannot be saved. */
  void complete(AsyncContext container, ResponseGate gate) {
    visit.beginCompletion();
    try {
      gate.commit(
          () -> {
            if (!isCompleted.getAndSet(true) || !visit.hasEverFailed()) {
              container.complete();
            }
          });
    } catch (IOException | RuntimeException e) {
      if (!visit.hasFailed() && !fence.isClosed()) {
        ReflectionUtils.rethrowRuntimeException(e);
      }
      completeAsFailed(container, e);
    }
  }

  /** The program cannot know that a failed save has completed its request, so that is no error. */
  void dispatch(Runnable dispatch) {
    if (!isHandedBack.getAndSet(true) || !visit.hasEverFailed()) {
      dispatch.run();
    }
  }

  /**
   * Takes a failed request from the program, which might never end it. If that has asked for a
   * dispatch, this is left to fail.
   */
  void fail(Exception cause) {
    SavingAsyncContext known = context;
    if (known != null && !isHandedBack.getAndSet(true)) {
      completeAsFailed(known.container(), cause);
    }
  }

  /** Throws in the dispatch that was asked for to break a response off. */
  void requireUnaborted() {
    if (aborting) {
      fence.admit(true);
      fence.closeIfFailed(); // A container may tell no listener of such an end.
      visit.requireUnfailed();
    }
  }

  private void completeAsFailed(AsyncContext container, Exception cause) {
    if (!hasErrorPage && !isCompleted.getAndSet(true)) {
      LOG.error("An asynchronous request failed, since its session could not be saved", cause);
      fence.endWhenIdle(() -> endWithError(container));
    }
  }

  private void endWithError(AsyncContext container) {
    try {
      if (fence.pass(this::resetToError, () -> false)) {
        container.complete();
      } else if (!fence.isClosed()) {
        aborting = true; // Only an exception from a dispatch makes a container break off.
        container.dispatch();
      }
    } catch (IllegalStateException e) {
      LOG.debug("The container has ended the request itself, as at a time-out", e);
    }
  }

  /** Returns false if the response is committed. */
  private boolean resetToError() {
    try {
      response.reset();
    } catch (IllegalStateException committed) {
      return false;
    }
    response.setStatus(HttpServletResponse.SC_INTERNAL_SERVER_ERROR);
    return !response.isCommitted();
  }
}
