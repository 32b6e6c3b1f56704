package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.Installation;
import java.lang.reflect.Proxy;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Notes that a framework has called code which the agent does not watch, such as a converter. That
 * may have had any effect, so its web request cannot be repeated. Not for programs.
 */
public final class FrameworkCalls {
  /** What passes a request on, or only checks, logs and measures it. */
  private static final Pattern FRAMEWORK =
      Pattern.compile(
          "(javax?|jdk|sun|jakarta|kotlinx?|brave|ch\\.qos\\.logback"
              + "|io\\.(oneheap|undertow|micrometer|opentelemetry|sentry)"
              + "|org\\.(springframework|aspectj|eclipse\\.jetty|hibernate\\.validator"
              + "|apache\\.(catalina|coyote|tomcat|logging)))\\.");

  private static final ClassValue<Boolean> IS_WATCHED =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          Class<?> parent = type.getSuperclass();
          return !Proxy.isProxyClass(type)
              && isWatched(type.getName())
              && (parent == null || get(parent));
        }
      };

  private FrameworkCalls() {}

  public static boolean isFrameworks(String className) {
    return FRAMEWORK.matcher(className).lookingAt();
  }

  /** Returns whether the agent sees the calls of this class, or it is a framework's own. */
  public static boolean isWatched(String className) {
    return isFrameworks(className)
        || Installation.get().packages().contain(className.replace('.', '/'));
  }

  /** Precedes a framework's call on an object that the application may have supplied. */
  public static void calling(@Nullable Object callback) {
    if (SetOffWork.isDue() && callback != null && !IS_WATCHED.get(callback.getClass())) {
      Shared.node().strand().work().noteEffectOfRequest();
    }
  }
}
