package io.oneheap.spring.output;

import static java.util.Objects.requireNonNull;
import static org.springframework.util.ReflectionUtils.findMethod;
import static org.springframework.util.ReflectionUtils.invokeMethod;

import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.SessionCookieConfig;
import jakarta.servlet.http.Cookie;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.EventListener;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;

/**
 * What the servlet API cannot tell of an application. This calls the public methods of Tomcat and
 * Jetty, whose classes a WAR may not see.
 */
public final class ServletContainer {
  private static final String TOMCAT_RESOURCES = "org.apache.catalina.resources";
  private static final String JETTY_HANDLER = "getContextHandler";
  private static final String JETTY_LISTENER =
      "org.eclipse.jetty.util.component.LifeCycle$Listener";

  private ServletContainer() {}

  /** Returns listeners of all kinds, however they were registered, or none in another container. */
  public static List<Object> listeners(ServletContext context) {
    Object resources = context.getAttribute(TOMCAT_RESOURCES);
    if (resources != null) {
      Object tomcat = call(resources, "getContext");
      return Stream.of("getApplicationLifecycleListeners", "getApplicationEventListeners")
          .flatMap(getter -> Stream.of((Object[]) call(tomcat, getter)))
          .distinct()
          .toList();
    } else if (findMethod(context.getClass(), JETTY_HANDLER) != null) {
      return List.copyOf((List<?>) call(call(context, JETTY_HANDLER), "getEventListeners"));
    }
    return List.of();
  }

  /**
   * Returns the attributes of the container's own session cookie, for a request without TLS. They
   * include {@code HttpOnly} unless the application has turned that off.
   */
  public static Map<String, String> cookieAttributes(ServletContext context) {
    SessionCookieConfig config = context.getSessionCookieConfig();
    Object resources = context.getAttribute(TOMCAT_RESOURCES);
    if (resources != null) { // It adds the settings of context.xml.
      Method create = findMethod(config.getClass(), "createSessionCookie", (Class<?>[]) null);
      Object tomcat = call(resources, "getContext");
      Object cookie = invokeMethod(requireNonNull(create), null, tomcat, "", false);
      return ((Cookie) requireNonNull(cookie)).getAttributes();
    }
    Cookie cookie = new Cookie("model", "");
    config.getAttributes().forEach(cookie::setAttribute);
    // Jetty lists the name too, and spells these two in its own way.
    cookie.setAttribute("name", null);
    cookie.setSecure(config.isSecure());
    cookie.setHttpOnly(config.isHttpOnly() || !hasSetHttpOnly(context));
    return cookie.getAttributes();
  }

  /** The servlet API reports an unset attribute as false. */
  private static boolean hasSetHttpOnly(ServletContext context) {
    if (findMethod(context.getClass(), JETTY_HANDLER) == null) {
      return false;
    }
    Object sessions = call(call(context, JETTY_HANDLER), "getSessionHandler");
    return ((Map<?, ?>) call(sessions, "getSessionCookieAttributes")).containsKey("HttpOnly");
  }

  /**
   * Has Jetty run an action as it begins to stop, since it closes its connections before it
   * destroys filters. Tomcat does it the other way round. Returns what takes the action back.
   */
  @SuppressWarnings("ReferenceEquality")
  public static Runnable beforeJettyStops(ServletContext context, Runnable action) {
    if (findMethod(context.getClass(), JETTY_HANDLER) == null) {
      return () -> {};
    }
    Object server = call(call(context, JETTY_HANDLER), "getServer");
    ClassLoader loader = server.getClass().getClassLoader();
    Object listener =
        Proxy.newProxyInstance(
            loader,
            new Class<?>[] {ClassUtils.resolveClassName(JETTY_LISTENER, loader)},
            (self, method, arguments) ->
                switch (method.getName()) {
                  case "lifeCycleStopping" -> {
                    action.run();
                    yield null;
                  }
                  case "equals" -> self == arguments[0];
                  case "hashCode", "toString" -> method.invoke(action);
                  default -> null;
                });
    Consumer<String> callWithListener =
        name ->
            invokeMethod(
                requireNonNull(findMethod(server.getClass(), name, EventListener.class)),
                server,
                listener);
    callWithListener.accept("addEventListener");
    return () -> callWithListener.accept("removeEventListener");
  }

  /** Returns what runs this request, or null in another container. */
  static @Nullable Object poolOf(ServletRequest request) {
    ServletContext context = request.getServletContext();
    Object resources = context.getAttribute(TOMCAT_RESOURCES);
    if (resources != null) {
      Object engine = call(call(call(resources, "getContext"), "getParent"), "getParent");
      Object[] all = (Object[]) call(call(engine, "getService"), "findConnectors");
      return Stream.of(all)
          .filter(it -> all.length == 1 || call(it, "getLocalPort").equals(request.getLocalPort()))
          .map(connector -> call(call(connector, "getProtocolHandler"), "getExecutor"))
          .findFirst()
          .orElse(null);
    }
    return findMethod(context.getClass(), JETTY_HANDLER) == null
        ? null
        : call(call(call(context, JETTY_HANDLER), "getServer"), "getThreadPool");
  }

  static Object call(Object target, String getter) {
    return requireNonNull(
        invokeMethod(requireNonNull(findMethod(target.getClass(), getter)), target));
  }
}
