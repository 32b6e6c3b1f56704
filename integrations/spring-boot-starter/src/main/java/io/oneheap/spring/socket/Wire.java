package io.oneheap.spring.socket;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;

/** What a {@link SocketOutlet} asks of one container's WebSocket, which it does not keep alive. */
abstract class Wire {
  static final int SERVER_ERROR = 1011;

  private final WeakReference<Object> endpoint;

  Wire(Object endpoint) {
    this.endpoint = new WeakReference<>(endpoint);
  }

  /** Returns once the frame is sent. */
  abstract void send(byte opCode, @Nullable ByteBuffer payload, boolean isLast) throws IOException;

  /** Does what the program would, to close the socket with {@link #SERVER_ERROR}. */
  abstract void closeWithError() throws IOException;

  /** Tells whoever awaits a frame that the container has not been given. */
  abstract void tell(Object handler, @Nullable IOException failure);

  /** Leaves a frame's buffer as the container does once that is sent. */
  void release(ByteBuffer payload) {}

  /** Returns whether the container might not send this close, which the client must get. */
  boolean mayDropClose(@Nullable ByteBuffer payload) {
    return false;
  }

  /** Ends the connection, if the container has been kept from that. */
  void disconnect() throws IOException {}

  final Object endpoint() throws IOException {
    Object known = endpoint.get();
    if (known == null) {
      throw new IOException("The WebSocket has been closed.");
    }
    return known;
  }

  static @Nullable Object call(
      Object target, String name, Class<?>[] parameters, @Nullable Object... arguments)
      throws IOException {
    try {
      Method method = ReflectionUtils.findMethod(target.getClass(), name, parameters);
      if (method == null) {
        throw new NoSuchMethodException(name);
      }
      ReflectionUtils.makeAccessible(method);
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IOException("A WebSocket's output that was held back could not be sent.", e);
    }
  }
}
