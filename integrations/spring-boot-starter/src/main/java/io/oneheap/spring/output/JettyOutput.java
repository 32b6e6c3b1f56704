package io.oneheap.spring.output;

import static io.oneheap.spring.output.ServletContainer.call;

import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;

/** A forward drops the output so far. Jetty does that behind the wrappers of its response. */
public final class JettyOutput {
  private final ServletResponse response;
  private boolean wasOpen;

  public JettyOutput(ServletResponse response) {
    this.response = response;
  }

  /** Returns whether Jetty has taken back a stream that it had given out at the last call. */
  boolean hasBeenReset() {
    boolean before = wasOpen;
    wasOpen = isOpen(response);
    return before && !wasOpen;
  }

  private static boolean isOpen(ServletResponse response) {
    if (response instanceof ServletResponseWrapper wrapper) {
      return isOpen(wrapper.getResponse());
    }
    return response.getClass().getName().endsWith(".servlet.ServletApiResponse")
        && !call(call(response, "getServletResponseInfo"), "getOutputType")
            .toString()
            .equals("NONE");
  }
}
