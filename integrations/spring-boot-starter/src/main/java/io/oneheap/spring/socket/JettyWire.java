package io.oneheap.spring.socket;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;

/** Reaches the core session of one of Jetty's WebSockets, which all of its APIs send through. */
final class JettyWire extends Wire {
  private static final String FRAME = "org.eclipse.jetty.websocket.core.Frame";
  private static final String CALLBACK = "org.eclipse.jetty.util.Callback";
  private static final String FUTURE = "org.eclipse.jetty.util.FutureCallback";

  JettyWire(Object session) {
    super(session);
  }

  /** Returns the core session of a Jakarta session or one of Jetty's own, or else that object. */
  static Object coreOf(Object session) {
    try {
      return session.getClass().getName().startsWith("org.eclipse.jetty.")
          ? session.getClass().getMethod("getCoreSession").invoke(session)
          : session;
    } catch (ReflectiveOperationException ofAnotherKind) {
      return session;
    }
  }

  /** Returns whether a core session is the server's end of its socket. */
  static boolean isAccepted(Object session) {
    try {
      return "SERVER".equals(String.valueOf(call(session, "getBehavior", new Class<?>[0])));
    } catch (IOException ofAnotherVersion) {
      return false;
    }
  }

  @Override
  void send(byte opCode, @Nullable ByteBuffer payload, boolean isLast) throws IOException {
    try {
      Object frame =
          typeOf(FRAME)
              .getConstructor(byte.class, boolean.class, ByteBuffer.class)
              .newInstance(opCode, isLast, payload);
      Object sent = typeOf(FUTURE).getConstructor().newInstance();
      Class<?>[] parameters = {typeOf(FRAME), typeOf(CALLBACK), boolean.class};
      call(endpoint(), "sendFrame", parameters, frame, sent, false);
      call(sent, "get", new Class<?>[0]);
    } catch (ReflectiveOperationException e) {
      throw new IOException("This version of Jetty has other WebSocket frames.", e);
    }
  }

  @Override
  void closeWithError() throws IOException {
    try {
      Class<?>[] parameters = {int.class, String.class, typeOf(CALLBACK)};
      Object unheard = typeOf(FUTURE).getConstructor().newInstance();
      call(endpoint(), "close", parameters, SERVER_ERROR, null, unheard);
    } catch (ReflectiveOperationException e) {
      throw new IOException("This version of Jetty has other WebSocket sessions.", e);
    }
  }

  @Override
  void tell(Object handler, @Nullable IOException failure) {
    try {
      if (failure == null) {
        call(handler, "succeeded", new Class<?>[0]);
      } else {
        call(handler, "failed", new Class<?>[] {Throwable.class}, failure);
      }
    } catch (IOException e) {
      LogFactory.getLog(JettyWire.class).warn("A WebSocket's callback threw", e.getCause());
    }
  }

  private Class<?> typeOf(String name) throws ClassNotFoundException, IOException {
    return Class.forName(name, true, endpoint().getClass().getClassLoader());
  }
}
