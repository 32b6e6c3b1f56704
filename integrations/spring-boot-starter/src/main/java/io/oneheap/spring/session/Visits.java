package io.oneheap.spring.session;

import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;
import org.springframework.web.context.request.RequestAttributes;
import org.springframework.web.context.request.RequestContextHolder;

/** Knows which request each thread works for. Thread-safe. */
final class Visits {
  private static final boolean HAS_SPRING_WEB =
      ClassUtils.isPresent(
          "org.springframework.web.context.request.RequestContextHolder",
          Visits.class.getClassLoader());

  @SuppressWarnings("ThreadLocalUsage") // One for each store, and emptied after each use.
  private final ThreadLocal<Visit> entered = new ThreadLocal<>();

  /** Returns what to give to {@link #leave}. */
  @Nullable Visit enter(Visit visit) {
    Visit outer = entered.get();
    entered.set(visit);
    return outer;
  }

  void leave(@Nullable Visit outer) {
    if (outer == null) {
      entered.remove();
    } else {
      entered.set(outer);
    }
  }

  @Nullable Visit current() {
    Visit visit = entered.get();
    if (visit == null && HAS_SPRING_WEB) {
      visit = SpringWeb.visit();
    }
    return visit != null && visit.isIn(this) ? visit : null;
  }

  /** Spring MVC binds the thread of a controller's {@code Callable} to its request. */
  private static final class SpringWeb {
    static @Nullable Visit visit() {
      RequestAttributes request = RequestContextHolder.getRequestAttributes();
      try {
        return request != null
                && request.getAttribute(Exchange.ATTRIBUTE, RequestAttributes.SCOPE_REQUEST)
                    instanceof Exchange exchange
            ? exchange.visit()
            : null;
      } catch (IllegalStateException requestIsOver) {
        return null;
      }
    }
  }
}
