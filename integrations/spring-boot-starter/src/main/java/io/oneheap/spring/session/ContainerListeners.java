package io.oneheap.spring.session;

import static java.util.Objects.requireNonNull;
import static org.springframework.util.ReflectionUtils.findMethod;
import static org.springframework.util.ReflectionUtils.invokeMethod;

import jakarta.servlet.ServletContext;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds an application's listeners, from web.xml, annotations or code. The servlet API cannot list
 * them, so this calls the public methods of Tomcat and Jetty, whose classes a WAR may not see.
 */
final class ContainerListeners {
  private static final String TOMCAT_RESOURCES = "org.apache.catalina.resources";
  private static final String JETTY_HANDLER = "getContextHandler";

  private ContainerListeners() {}

  /** Returns listeners of all kinds, or none in another container. */
  static List<Object> of(ServletContext context) {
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

  private static Object call(Object target, String getter) {
    return requireNonNull(
        invokeMethod(requireNonNull(findMethod(target.getClass(), getter)), target));
  }
}
