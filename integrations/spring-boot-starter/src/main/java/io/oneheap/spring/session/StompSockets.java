package io.oneheap.spring.session;

import io.oneheap.spring.stored.StoredSession;
import java.io.IOException;
import org.apache.commons.logging.LogFactory;
import org.springframework.context.event.EventListener;
import org.springframework.session.web.socket.events.SessionConnectEvent;
import org.springframework.session.web.socket.server.SessionRepositoryMessageInterceptor;
import org.springframework.web.socket.CloseStatus;
import org.springframework.web.socket.WebSocketSession;
import org.springframework.web.socket.messaging.SessionDisconnectEvent;

/**
 * Ties the sockets that Spring Session tracks, SockJS included, to their sessions. Spring Session
 * itself closes only those on the node where a session ends.
 */
record StompSockets(Store store) {
  private static final CloseStatus ENDED =
      CloseStatus.POLICY_VIOLATION.withReason("The HTTP session has ended");

  @EventListener
  void opened(SessionConnectEvent event) {
    WebSocketSession socket = event.getWebSocketSession();
    String id = SessionRepositoryMessageInterceptor.getSessionId(socket.getAttributes());
    if (id != null && socket.getPrincipal() != null) {
      StoredSession session = store.table().find(id);
      if (session == null) {
        close(socket);
      } else {
        store.sockets().tie(nameOf(socket.getId()), session, () -> close(socket));
      }
    }
  }

  @EventListener
  void closed(SessionDisconnectEvent event) {
    store.sockets().untie(nameOf(event.getSessionId()));
  }

  private static String nameOf(String socketId) {
    return "socket " + socketId;
  }

  private static void close(WebSocketSession socket) {
    try {
      socket.close(ENDED);
    } catch (IOException e) {
      LogFactory.getLog(StompSockets.class).debug("A WebSocket broke as it was closed", e);
    }
  }
}
