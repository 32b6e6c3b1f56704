package io.oneheap.spring.session;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Saves before it completes a request, while the response can still be made an error. */
record SavingAsyncContext(AsyncContext container, Exchange exchange) implements AsyncContext {
  @Override
  public void complete() {
    exchange.async().complete(container, exchange.gate());
  }

  @Override
  public void start(Runnable work) {
    container.start(() -> exchange.help(work));
  }

  @Override
  public void addListener(AsyncListener listener) {
    container.addListener(new Told(listener, exchange, exchange.async().started()));
  }

  @Override
  public void addListener(
      AsyncListener listener, ServletRequest request, ServletResponse response) {
    container.addListener(new Told(listener, exchange, null), request, response);
  }

  @Override
  public <T extends AsyncListener> T createListener(Class<T> type) throws ServletException {
    return container.createListener(type);
  }

  @Override
  public ServletRequest getRequest() {
    return exchange.async().supplied(container::getRequest, AsyncEvent::getSuppliedRequest);
  }

  @Override
  public ServletResponse getResponse() {
    return exchange.async().supplied(container::getResponse, AsyncEvent::getSuppliedResponse);
  }

  @Override
  public boolean hasOriginalRequestAndResponse() {
    return container.hasOriginalRequestAndResponse();
  }

  @Override
  public void dispatch() {
    exchange.gate().dispatch(container::dispatch);
  }

  @Override
  public void dispatch(String path) {
    exchange.gate().dispatch(() -> container.dispatch(path));
  }

  @Override
  public void dispatch(ServletContext context, String path) {
    exchange.gate().dispatch(() -> container.dispatch(context, path));
  }

  @Override
  public void setTimeout(long millis) {
    container.setTimeout(millis);
  }

  @Override
  public long getTimeout() {
    return container.getTimeout();
  }

  /**
   * A listener may complete the request through its event, as at a time-out.
   *
   * @param started has the wrappers that its events show, unless it came with its own
   */
  private record Told(AsyncListener listener, Exchange exchange, @Nullable AsyncEvent started)
      implements AsyncListener {
    @Override
    public void onComplete(AsyncEvent event) throws IOException {
      listener.onComplete(wrap(event));
    }

    @Override
    public void onTimeout(AsyncEvent event) throws IOException {
      exchange.gate().callBack(() -> listener.onTimeout(wrap(event)));
    }

    @Override
    public void onError(AsyncEvent event) throws IOException {
      exchange.gate().callBack(() -> listener.onError(wrap(event)));
    }

    @Override
    public void onStartAsync(AsyncEvent event) throws IOException {
      listener.onStartAsync(wrap(event));
    }

    private AsyncEvent wrap(AsyncEvent event) {
      AsyncEvent supplied = started == null || event.getSuppliedRequest() == null ? event : started;
      return new AsyncEvent(
          exchange.wrap(event.getAsyncContext()),
          supplied.getSuppliedRequest(),
          supplied.getSuppliedResponse(),
          event.getThrowable());
    }
  }
}
