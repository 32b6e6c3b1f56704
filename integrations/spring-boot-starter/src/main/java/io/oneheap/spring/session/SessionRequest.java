package io.oneheap.spring.session;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import jakarta.servlet.http.HttpUpgradeHandler;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request whose session is in the heap. It saves when it goes asynchronous, so that its other
 * threads see what it has changed, and when it completes, for what they have changed in copies.
 */
final class SessionRequest extends HttpServletRequestWrapper implements AsyncListener {
  private final Exchange exchange;
  private final HttpServletResponse response;

  SessionRequest(HttpServletRequest request, HttpServletResponse response, Exchange exchange) {
    super(request);
    this.response = response;
    this.exchange = exchange;
  }

  @Override
  public HttpSession getSession() {
    HttpSession session = exchange.session();
    return session == null ? exchange.createSession() : session;
  }

  @Override
  public @Nullable HttpSession getSession(boolean create) {
    return create ? getSession() : exchange.session();
  }

  @Override
  public String changeSessionId() {
    return exchange.changeSessionId();
  }

  @Override
  public @Nullable String getRequestedSessionId() {
    return exchange.requestedId();
  }

  @Override
  public boolean isRequestedSessionIdValid() {
    HttpSession session = exchange.session();
    return session != null && session.getId().equals(exchange.requestedId());
  }

  @Override
  public boolean isRequestedSessionIdFromCookie() {
    return exchange.isIdFromCookie();
  }

  @Override
  public boolean isRequestedSessionIdFromURL() {
    return false;
  }

  @Override
  public <T extends HttpUpgradeHandler> T upgrade(Class<T> handler)
      throws IOException, ServletException {
    OneHeapHttpSession session = exchange.session();
    if (session != null) {
      TomcatSockets.closeAtEnd(session);
    }
    exchange.prepareResponse();
    return super.upgrade(handler);
  }

  /**
   * Only the program gets the wrappers. A container would take them for another request, and add
   * their query to the parameters at a dispatch.
   */
  @Override
  public AsyncContext startAsync() {
    return started(super::startAsync, this, response);
  }

  @Override
  public AsyncContext startAsync(ServletRequest request, ServletResponse response) {
    return started(() -> super.startAsync(request, response), request, response);
  }

  private AsyncContext started(
      Supplier<AsyncContext> start, ServletRequest request, ServletResponse response) {
    exchange.beforeAsync();
    AsyncContext context = start.get();
    if (!(context instanceof SavingAsyncContext)) { // Or else an earlier dispatch's wrapper has.
      context.addListener(this);
    }
    return exchange.started(context, request, response);
  }

  @Override
  public AsyncContext getAsyncContext() {
    return exchange.wrap(exchange.async().ask(super::getAsyncContext, AsyncEvent::getAsyncContext));
  }

  /** The container itself completes a request at a time-out or an error. */
  @Override
  public void onComplete(AsyncEvent event) {
    exchange.visit().beginEnd();
    try {
      if (!exchange.visit().hasFailed()) {
        exchange.visit().save();
      }
    } finally {
      exchange.end(false);
    }
  }

  @Override
  public void onTimeout(AsyncEvent event) {
    exchange.gate().dispatchNow();
  }

  @Override
  public void onError(AsyncEvent event) {}

  @Override
  public void onStartAsync(AsyncEvent event) {}
}
