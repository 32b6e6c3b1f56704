package io.oneheap.spring.socket;

import jakarta.websocket.CloseReason;
import jakarta.websocket.CloseReason.CloseCodes;
import jakarta.websocket.SendHandler;
import jakarta.websocket.SendResult;
import jakarta.websocket.Session;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reaches the endpoint of one of Tomcat's WebSockets. */
final class TomcatWire extends Wire {
  private static final Class<?>[] FRAME = {byte.class, ByteBuffer.class, boolean.class};

  private final WeakReference<Object> session;

  private TomcatWire(Object endpoint, Object session) {
    super(endpoint);
    this.session = new WeakReference<>(session);
  }

  /** Unlike {@code new}, this has no caller load the class as it is verified. */
  static Wire of(Object endpoint, Object session) {
    return new TomcatWire(endpoint, session);
  }

  @Override
  void send(byte opCode, @Nullable ByteBuffer payload, boolean isLast) throws IOException {
    call(endpoint(), "sendMessageBlock", FRAME, opCode, payload, isLast);
  }

  @Override
  void closeWithError() throws IOException {
    if (session.get() instanceof Session socket) {
      socket.close(new CloseReason(CloseCodes.getCloseCode(SERVER_ERROR), null));
    }
  }

  @Override
  @SuppressWarnings("deprecation") // Spring Boot 3 has no other constructors.
  void tell(Object handler, @Nullable IOException failure) {
    ((SendHandler) handler).onResult(failure == null ? new SendResult() : new SendResult(failure));
  }

  @Override
  void release(ByteBuffer payload) {
    payload.clear();
  }

  /** Tomcat allows the close at a session's end only 50 ms, which a pause of the JVM uses up. */
  @Override
  boolean mayDropClose(@Nullable ByteBuffer payload) {
    return payload != null
        && payload.remaining() >= Short.BYTES
        && payload.getShort(payload.position()) == CloseCodes.VIOLATED_POLICY.getCode();
  }

  @Override
  void disconnect() throws IOException {
    call(endpoint(), "close", new Class<?>[0]);
  }
}
