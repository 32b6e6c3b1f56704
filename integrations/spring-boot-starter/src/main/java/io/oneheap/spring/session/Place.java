package io.oneheap.spring.session;

import io.oneheap.LockBusyException;
import io.oneheap.RequestHooks;
import io.oneheap.RequestHooks.Request;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request's place among those that may wait for locks. Only its first dispatch can be refused.
 * What other threads than the dispatcher note does not count.
 */
final class Place {
  private volatile @Nullable Thread dispatcher;
  private @Nullable Request request;

  void beginDispatch(RequestHooks hooks, int mostWaiting, boolean isFirst) {
    request = hooks.beginRequest(mostWaiting);
    dispatcher = Thread.currentThread();
    if (!isFirst) {
      request.noteWorkSetOff();
    }
  }

  /** The starter's last save must not be refused. */
  void endDispatch() {
    Request own = own();
    dispatcher = null;
    if (own != null) {
      own.end();
    }
  }

  private @Nullable Request own() {
    return Thread.currentThread().equals(dispatcher) ? request : null;
  }

  boolean isRepeatable() {
    Request own = own();
    return own != null && own.isRepeatable();
  }

  void noteTask() {
    Request own = own();
    if (own != null) {
      own.noteWorkSetOff();
    }
  }

  /** Each filter of the application's has called a library, only to pass the request on. */
  void passedFilters() {
    Request own = own();
    if (own != null) {
      own.forgetCalls();
    }
  }

  /** Looks for the session, or begins one. */
  <T extends @Nullable Object> T aside(Supplier<T> work) {
    Request own = own();
    return own == null ? work.get() : own.aside(work);
  }

  /**
   * Returns why the request has failed, if a busy lock is why and the client may repeat it. Only
   * for the thread of the latest dispatch.
   */
  @Nullable LockBusyException refusalIn(Exception failure) {
    return request != null && request.wasTurnedAway()
        ? Causes.first(failure, LockBusyException.class)
        : null;
  }
}
