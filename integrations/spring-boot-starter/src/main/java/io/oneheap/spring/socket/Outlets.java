package io.oneheap.spring.socket;

import io.oneheap.FrameworkHooks.Frames;
import io.oneheap.spring.output.Relay;
import io.oneheap.spring.output.Senders;
import io.oneheap.spring.support.WeakIdentityMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;
import org.springframework.web.socket.WebSocketSession;
import org.springframework.web.socket.adapter.NativeWebSocketSession;
import org.springframework.web.socket.handler.WebSocketSessionDecorator;
import org.springframework.web.socket.sockjs.transport.session.AbstractHttpSockJsSession;

/** Has each WebSocket's messages follow their senders' changes. Thread-safe. */
public final class Outlets implements Frames {
  private static final String JETTY = "org.eclipse.jetty.";
  private static final String TOMCAT = "org.apache.tomcat.websocket.";
  private static final String TOMCATS_SERVER = TOMCAT + "server.";
  private static final boolean HAS_JAKARTA = isPresent("jakarta.websocket.Session");
  private static final boolean HAS_SPRING =
      isPresent("org.springframework.web.socket.WebSocketSession");

  private final Requests requests;
  private final Executor threads;
  private final Duration limit;
  private final Remotes remotes;

  /** By the endpoint, and by its session too. */
  private final WeakIdentityMap<SocketOutlet> sockets = new WeakIdentityMap<>();

  private final WeakIdentityMap<SockJsOutlet> polled = new WeakIdentityMap<>();

  public Outlets(Requests requests, Executor threads, Duration limit) {
    this.requests = requests;
    this.threads = threads;
    this.limit = limit;
    this.remotes = new Remotes(requests, limit);
  }

  private static boolean isPresent(String name) {
    return ClassUtils.isPresent(name, Outlets.class.getClassLoader());
  }

  Requests requests() {
    return requests;
  }

  Relay newRelay() {
    return new Relay(threads, limit);
  }

  /** Returns whether the agent tells of a container's session's frames. */
  boolean covers(Object session) {
    return ofNative(session) != null;
  }

  private @Nullable SocketOutlet ofNative(Object session) {
    return sockets.get(JettyWire.coreOf(session));
  }

  /** A socket that this node has dialled carries questions, whose askers await the replies. */
  @Override
  public void opened(Object endpoint, Object session) {
    boolean isJettys = endpoint.equals(session);
    remotes.leaveOut(isJettys ? JETTY : TOMCAT);
    if (isJettys
        ? JettyWire.isAccepted(session)
        : HAS_JAKARTA && endpoint.getClass().getName().startsWith(TOMCATS_SERVER)) {
      Wire wire = isJettys ? new JettyWire(session) : TomcatWire.of(endpoint, session);
      SocketOutlet outlet = new SocketOutlet(wire, requests, threads, limit);
      sockets.put(endpoint, outlet);
      sockets.put(session, outlet);
    }
  }

  @Override
  public boolean takesFrame(
      Object endpoint,
      byte opCode,
      @Nullable ByteBuffer payload,
      boolean isLast,
      @Nullable Object handler)
      throws IOException {
    SocketOutlet outlet = sockets.get(endpoint);
    return outlet != null && outlet.takesFrame(opCode, payload, isLast, handler);
  }

  @Override
  public boolean takesClose(Object endpoint) {
    SocketOutlet outlet = sockets.get(endpoint);
    return outlet != null && outlet.takesClose();
  }

  @Override
  public void queueing(Object session) {
    if (HAS_SPRING && session instanceof WebSocketSession shown) {
      Senders senders = sendersOf(WebSocketSessionDecorator.unwrap(shown));
      if (senders != null) {
        senders.followWholeBlock();
      }
    }
  }

  private @Nullable Senders sendersOf(Object socket) {
    if (socket instanceof SavingSocket saving) {
      return saving.senders();
    } else if (socket instanceof AbstractHttpSockJsSession) {
      return polledOf(socket).senders();
    }
    SocketOutlet outlet =
        socket instanceof NativeWebSocketSession it ? ofNative(it.getNativeSession()) : null;
    return outlet == null ? null : outlet.senders();
  }

  @Override
  public void fetching(Object session, Object request) {
    if (HAS_SPRING && session instanceof AbstractHttpSockJsSession) {
      polledOf(session).fetchedBy(request);
    }
  }

  @Override
  public void madeRemote(Object remote) {
    remotes.made(remote);
  }

  @Override
  public void sending(Object remote) {
    remotes.sending(remote);
  }

  @Override
  public void dialled(Object session) {
    if (HAS_JAKARTA) {
      remotes.dialled(session);
    }
  }

  private SockJsOutlet polledOf(Object session) {
    return polled.computeIfAbsent(session, () -> new SockJsOutlet(requests));
  }
}
