package io.oneheap.spring.socket;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.springframework.web.socket.CloseStatus;
import org.springframework.web.socket.WebSocketHandler;
import org.springframework.web.socket.WebSocketMessage;
import org.springframework.web.socket.WebSocketSession;
import org.springframework.web.socket.adapter.standard.StandardWebSocketSession;
import org.springframework.web.socket.handler.WebSocketHandlerDecorator;

/**
 * Gives a handler a {@link SavingSocket} in place of each standard socket that has no {@link
 * SocketOutlet}. Thread-safe.
 */
public final class SavingSockets extends WebSocketHandlerDecorator {
  private final Map<WebSocketSession, WebSocketSession> saving = new ConcurrentHashMap<>();
  private final Supplier<Outlets> outlets;

  public SavingSockets(WebSocketHandler handler, Supplier<Outlets> outlets) {
    super(handler);
    this.outlets = outlets;
  }

  @Override
  public void afterConnectionEstablished(WebSocketSession socket) throws Exception {
    if (socket instanceof StandardWebSocketSession standard
        && socket.getClass() == StandardWebSocketSession.class
        && !outlets.get().covers(standard.getNativeSession())) {
      saving.put(socket, new SavingSocket(standard, outlets.get()));
    }
    super.afterConnectionEstablished(shown(socket));
  }

  @Override
  public void handleMessage(WebSocketSession socket, WebSocketMessage<?> message) throws Exception {
    super.handleMessage(shown(socket), message);
  }

  @Override
  public void handleTransportError(WebSocketSession socket, Throwable error) throws Exception {
    super.handleTransportError(shown(socket), error);
  }

  @Override
  public void afterConnectionClosed(WebSocketSession socket, CloseStatus status) throws Exception {
    try {
      super.afterConnectionClosed(shown(socket), status);
    } finally {
      saving.remove(socket);
    }
  }

  private WebSocketSession shown(WebSocketSession socket) {
    return saving.getOrDefault(socket, socket);
  }
}
