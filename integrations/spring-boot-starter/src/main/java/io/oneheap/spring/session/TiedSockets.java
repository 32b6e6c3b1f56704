package io.oneheap.spring.session;

import io.oneheap.spring.stored.StoredSession;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.commons.logging.LogFactory;
import org.springframework.web.socket.CloseStatus;
import org.springframework.web.socket.WebSocketHandler;
import org.springframework.web.socket.WebSocketSession;
import org.springframework.web.socket.handler.WebSocketHandlerDecorator;

/**
 * Ties each logged-in user's socket of one of Spring's handlers to the session that opened it, in
 * any container and over SockJS. Thread-safe.
 */
final class TiedSockets extends WebSocketHandlerDecorator {
  /**
   * The socket's attribute that brings its session from the handshake. The handler never sees it.
   */
  private static final String SESSION = TiedSockets.class.getName();

  private static final CloseStatus ENDED =
      CloseStatus.POLICY_VIOLATION.withReason("The HTTP session has ended");

  private final Supplier<Sockets> sockets;

  TiedSockets(WebSocketHandler handler, Supplier<Sockets> sockets) {
    super(handler);
    this.sockets = sockets;
  }

  static void noteSession(Map<String, Object> attributes, StoredSession session) {
    attributes.put(SESSION, session);
  }

  @Override
  public void afterConnectionEstablished(WebSocketSession socket) throws Exception {
    if (socket.getAttributes().remove(SESSION) instanceof StoredSession session
        && socket.getPrincipal() != null) {
      sockets.get().tie(nameOf(socket), session, () -> close(socket));
    }
    super.afterConnectionEstablished(socket);
  }

  @Override
  public void afterConnectionClosed(WebSocketSession socket, CloseStatus status) throws Exception {
    sockets.get().untie(nameOf(socket));
    super.afterConnectionClosed(socket, status);
  }

  /** A client of SockJS chooses its id, which is unique only at one endpoint. */
  private Object nameOf(WebSocketSession socket) {
    return List.of(this, socket.getId());
  }

  private static void close(WebSocketSession socket) {
    try {
      socket.close(ENDED);
    } catch (IOException e) {
      LogFactory.getLog(TiedSockets.class).debug("A WebSocket broke as it was closed", e);
    }
  }
}
