package io.oneheap.spring.socket;

import io.oneheap.spring.output.Relay;
import io.oneheap.spring.output.ResponseGate.Step;
import io.oneheap.spring.output.Senders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.commons.logging.LogFactory;
import org.springframework.web.socket.BinaryMessage;
import org.springframework.web.socket.CloseStatus;
import org.springframework.web.socket.PingMessage;
import org.springframework.web.socket.PongMessage;
import org.springframework.web.socket.TextMessage;
import org.springframework.web.socket.WebSocketMessage;
import org.springframework.web.socket.adapter.standard.StandardWebSocketSession;

/**
 * A WebSocket whose messages leave once their sender's changes are saved. It is no plain decorator,
 * since programs cast a socket to its class. Thread-safe as far as that socket is.
 */
final class SavingSocket extends StandardWebSocketSession {
  private final StandardWebSocketSession socket;
  private final Relay relay;
  private final Senders senders;
  private volatile boolean isClosing;

  SavingSocket(StandardWebSocketSession socket, Outlets outlets) {
    super(
        socket.getHandshakeHeaders(),
        null,
        socket.getLocalAddress(),
        socket.getRemoteAddress(),
        socket.getPrincipal());
    this.socket = socket;
    this.relay = outlets.newRelay();
    this.senders =
        outlets.requests().senders(save -> relay.holdBackUntil(save, this::fail), this::fail);
    initializeNativeSession(socket.getNativeSession());
  }

  Senders senders() {
    return senders;
  }

  @Override
  public String getId() {
    return socket.getId();
  }

  @Override
  public Map<String, Object> getAttributes() {
    return socket.getAttributes();
  }

  @Override
  public boolean isOpen() {
    return !isClosing && socket.isOpen();
  }

  @Override
  protected void sendTextMessage(TextMessage message) throws IOException {
    senders.followWholeBlock();
    send(message.getPayload().length(), message, () -> message);
  }

  @Override
  protected void sendBinaryMessage(BinaryMessage message) throws IOException {
    senders.followWholeBlock();
    send(
        message.getPayloadLength(),
        message,
        () -> new BinaryMessage(take(message), message.isLast()));
  }

  @Override
  protected void sendPingMessage(PingMessage message) throws IOException {
    send(message.getPayloadLength(), message, () -> new PingMessage(take(message)));
  }

  @Override
  protected void sendPongMessage(PongMessage message) throws IOException {
    send(message.getPayloadLength(), message, () -> new PongMessage(take(message)));
  }

  /** The caller may reuse its buffer. */
  private static ByteBuffer take(WebSocketMessage<ByteBuffer> message) {
    return ByteBuffer.allocate(message.getPayloadLength()).put(message.getPayload()).flip();
  }

  private void send(int length, WebSocketMessage<?> now, Supplier<WebSocketMessage<?>> later)
      throws IOException {
    relay.send(length, 0, sending(now), () -> sending(later.get()));
  }

  private Step sending(WebSocketMessage<?> message) {
    return () -> Remotes.sendFollowed(() -> socket.sendMessage(message));
  }

  @Override
  protected void closeInternal(CloseStatus status) throws IOException {
    isClosing = true;
    if (relay.isHoldingBack()) {
      relay.afterwards(() -> closeLate(status));
    } else {
      socket.close(status);
    }
  }

  private void fail(Throwable cause) {
    LogFactory.getLog(SavingSocket.class)
        .warn("A WebSocket is closed, since its message would confirm unsaved changes", cause);
    closeLate(CloseStatus.SERVER_ERROR);
  }

  private void closeLate(CloseStatus status) {
    try {
      socket.close(status);
    } catch (IOException e) {
      LogFactory.getLog(SavingSocket.class).debug("A WebSocket broke as it was closed", e);
    }
  }
}
