package io.oneheap.spring.session;

import static org.springframework.util.ReflectionUtils.findMethod;
import static org.springframework.util.ReflectionUtils.invokeMethod;

import java.lang.reflect.Method;

/**
 * How Tomcat learns that it must close a logged-in user's WebSockets. Newer versions bind a
 * listener to the session. Older ones expect a call from their own session manager.
 */
final class TomcatSockets {
  /** The attribute of that listener. It is about one node's sockets, so it is not stored. */
  static final String LISTENER = "org.apache.tomcat.websocket.server.WsHttpSessionBindingListener";

  private static final String CONTAINER = "jakarta.websocket.server.ServerContainer";
  private static final String CLOSE = "closeAuthenticatedSession";

  private TomcatSockets() {}

  /** Does nothing unless the container is a Tomcat of the older kind. */
  static void closeAtEnd(OneHeapHttpSession session) {
    Object container = session.getServletContext().getAttribute(CONTAINER);
    Method close = container == null ? null : findMethod(container.getClass(), CLOSE, String.class);
    if (close != null) {
      String id = session.getId();
      session.closeAtEnd(() -> invokeMethod(close, container, id));
    }
  }
}
