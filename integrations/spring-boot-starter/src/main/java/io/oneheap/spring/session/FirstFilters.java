package io.oneheap.spring.session;

import io.oneheap.RequestHooks;
import io.oneheap.RequestHooks.Request;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletRequestEvent;
import jakarta.servlet.ServletRequestListener;

/** Has the agent watch a request from its start, and so in the filters before the starter's. */
record FirstFilters(RequestHooks hooks) implements ServletRequestListener {
  private static final String ATTRIBUTE = FirstFilters.class.getName();

  private record Watch(Thread thread, Request work) {
    boolean isOwn() {
      return thread.equals(Thread.currentThread());
    }
  }

  @Override
  public void requestInitialized(ServletRequestEvent event) {
    ServletRequest request = event.getServletRequest();
    if (request.getAttribute(Exchange.ATTRIBUTE) == null) { // Jetty calls this for each dispatch.
      request.setAttribute(
          ATTRIBUTE, new Watch(Thread.currentThread(), hooks.beginRequest(0, () -> false)));
    }
  }

  /** For a request that has not come as far as the starter's filter, which ends the watch too. */
  @Override
  public void requestDestroyed(ServletRequestEvent event) {
    ServletRequest request = event.getServletRequest();
    if (request.getAttribute(Exchange.ATTRIBUTE) == null
        && request.getAttribute(ATTRIBUTE) instanceof Watch watch
        && watch.isOwn()) {
      watch.work.end();
    }
  }

  static boolean wereWatched(ServletRequest request) {
    return request.getAttribute(ATTRIBUTE) instanceof Watch watch && watch.isOwn();
  }

  /** Ask before the first dispatch begins. */
  static boolean haveHadEffect(ServletRequest request) {
    return request.getAttribute(ATTRIBUTE) instanceof Watch watch
        && watch.isOwn()
        && watch.work.hasHadEffect();
  }
}
