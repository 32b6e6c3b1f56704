package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks;
import io.oneheap.FrameworkHooks.Participant;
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

  private final FrameworkHooks hooks;

  Visits(FrameworkHooks hooks) {
    this.hooks = hooks;
  }

  /** Returns what leaves it again. */
  Runnable enter(Visit visit) {
    Visit outer = entered.get();
    entered.set(visit);
    Object errand = hooks.swapErrand(visit);
    return () -> {
      hooks.swapErrand(errand);
      if (outer == null) {
        entered.remove();
      } else {
        entered.set(outer);
      }
    };
  }

  /** Returns the {@link #current} request, or else the one that started this thread's task. */
  @Nullable Visit currentOrParent() {
    Visit visit = current();
    if (visit == null && hooks.errand() instanceof Visit parent && parent.isIn(this)) {
      return parent;
    }
    return visit;
  }

  @Nullable Participant joinAtomically() {
    Visit visit = currentOrParent();
    if (visit == null) {
      return null;
    }
    return current() == null ? new TaskCopies(visit) : new AtomicCopies(visit);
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
