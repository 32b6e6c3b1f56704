package io.oneheap.spring.session;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;

/**
 * Saves when a request goes asynchronous, so that its other threads see what it has changed, and
 * when it completes, for what they have changed in copied attributes.
 */
final class SavingRequest extends HttpServletRequestWrapper implements AsyncListener {
  private final Runnable save;

  SavingRequest(HttpServletRequest request, Runnable save) {
    super(request);
    this.save = save;
  }

  @Override
  public AsyncContext startAsync() {
    save.run();
    return listenTo(super.startAsync());
  }

  @Override
  public AsyncContext startAsync(ServletRequest request, ServletResponse response) {
    save.run();
    return listenTo(super.startAsync(request, response));
  }

  private AsyncContext listenTo(AsyncContext context) {
    context.addListener(this);
    return context;
  }

  @Override
  public void onComplete(AsyncEvent event) {
    save.run();
  }

  @Override
  public void onTimeout(AsyncEvent event) {}

  @Override
  public void onError(AsyncEvent event) {}

  @Override
  public void onStartAsync(AsyncEvent event) {}
}
