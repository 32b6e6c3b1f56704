package io.oneheap.spring.session;

import io.oneheap.UnshareableException;
import io.oneheap.spring.socket.SavingSockets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.http.server.ServerHttpRequest;
import org.springframework.http.server.ServerHttpResponse;
import org.springframework.http.server.ServletServerHttpRequest;
import org.springframework.web.servlet.handler.SimpleUrlHandlerMapping;
import org.springframework.web.socket.WebSocketHandler;
import org.springframework.web.socket.server.HandshakeInterceptor;
import org.springframework.web.socket.server.support.WebSocketHttpRequestHandler;
import org.springframework.web.socket.sockjs.support.SockJsHttpRequestHandler;
import org.springframework.web.socket.sockjs.transport.TransportHandlingSockJsService;

/**
 * Refuses a WebSocket that would keep a copied attribute which can change. The socket would neither
 * see the session's changes nor save its own. This runs after each endpoint's own interceptors. It
 * also gives each endpoint {@link SavingSockets} and {@link TiedSockets}.
 */
final class HandshakeGuard implements BeanPostProcessor, HandshakeInterceptor {
  private final Supplier<Store> store;

  HandshakeGuard(Supplier<Store> store) {
    this.store = store;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
    if (bean instanceof SimpleUrlHandlerMapping mapping) {
      mapping.getUrlMap().values().forEach(this::guard);
    } else {
      guard(bean);
    }
    return bean;
  }

  private void guard(Object handler) {
    if (handler instanceof WebSocketHttpRequestHandler plain) {
      decorate(plain);
      plain.setHandshakeInterceptors(after(plain.getHandshakeInterceptors()));
    } else if (handler instanceof SockJsHttpRequestHandler sockJs
        && sockJs.getSockJsService() instanceof TransportHandlingSockJsService service) {
      if (!(sockJs.getWebSocketHandler() instanceof TiedSockets)) { // It has no setter either.
        new DirectFieldAccessor(sockJs)
            .setPropertyValue("webSocketHandler", tied(sockJs.getWebSocketHandler()));
      }
      service.setHandshakeInterceptors(after(service.getHandshakeInterceptors()));
    }
  }

  /** Spring has no setter for it. */
  private void decorate(WebSocketHttpRequestHandler endpoint) {
    WebSocketHandler handler = endpoint.getWebSocketHandler();
    if (!(handler instanceof SavingSockets)) {
      new DirectFieldAccessor(endpoint)
          .setPropertyValue(
              "wsHandler", new SavingSockets(tied(handler), () -> store.get().outlets()));
    }
  }

  private WebSocketHandler tied(WebSocketHandler handler) {
    return new TiedSockets(handler, () -> store.get().sockets());
  }

  private List<HandshakeInterceptor> after(List<HandshakeInterceptor> others) {
    List<HandshakeInterceptor> all = new ArrayList<>(others);
    all.remove(this);
    all.add(this);
    return all;
  }

  @Override
  public boolean beforeHandshake(
      ServerHttpRequest request,
      ServerHttpResponse response,
      WebSocketHandler handler,
      Map<String, Object> attributes) {
    if (request instanceof ServletServerHttpRequest servlet
        && servlet.getServletRequest().getAttribute(Exchange.ATTRIBUTE)
            instanceof Exchange exchange) {
      attributes.forEach(
          (name, value) -> {
            if (value != null
                && !AttributeRule.isSprings(name)
                && exchange.visit().allSessions().anyMatch(it -> it.copies().canChange(value))) {
              throw refusal(name, value);
            }
          });
      OneHeapHttpSession session = exchange.session();
      if (session != null) {
        TiedSockets.noteSession(attributes, session.view().stored());
      }
      exchange.prepareResponse(); // Jetty opens the socket even if a later save fails.
    }
    return true;
  }

  private static UnshareableException refusal(String name, Object value) {
    return new UnshareableException(
        ("A WebSocket cannot keep the %s in its attribute \"%s\". The session holds that as a copy."
                + " Take it out of oneheap.session.copied-attributes, if it is there;"
                + " or leave it out, as HttpSessionHandshakeInterceptor does"
                + " when it is given names, and reach it with OneHeapSessionRepository.withLock.")
            .formatted(value.getClass().getTypeName(), name));
  }

  @Override
  public void afterHandshake(
      ServerHttpRequest request,
      ServerHttpResponse response,
      WebSocketHandler handler,
      @Nullable Exception failure) {}
}
