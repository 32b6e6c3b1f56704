package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks;
import io.oneheap.FrameworkHooks.Errand;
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

  /** Set on a thread that has got a copy through a request which did not start that thread. */
  @SuppressWarnings("ThreadLocalUsage") // One for each store.
  private final ThreadLocal<CopyChanges> served = new ThreadLocal<>();

  private final FrameworkHooks hooks;

  Visits(FrameworkHooks hooks) {
    this.hooks = hooks;
  }

  /** Returns what leaves it again. */
  Runnable enter(Visit visit) {
    Visit outer = entered.get();
    entered.set(visit);
    Errand errand = hooks.swapErrand(CopyChanges.all(visit));
    return () -> {
      hooks.swapErrand(errand);
      if (outer == null) {
        entered.remove();
      } else {
        entered.set(outer);
      }
    };
  }

  /** This thread is getting a copy of that request's, so it works for that while it is open. */
  void serve(Visit visit) {
    CopyChanges known = ownChanges();
    if (known == null || !known.visit().equals(visit)) {
      served.set(CopyChanges.fromNow(visit));
    }
  }

  /**
   * Returns the changes that this thread may have made. They are to the copies of the {@link
   * #current} request, or else of the one that it serves, or that started its task.
   */
  @Nullable CopyChanges ownChanges() {
    CopyChanges ofTask =
        hooks.errand() instanceof CopyChanges it && it.visit().isIn(this) ? it : null;
    Visit visit = current();
    if (visit != null) {
      return ofTask != null && ofTask.visit().equals(visit) ? ofTask : CopyChanges.all(visit);
    }
    CopyChanges ofServed = served.get();
    if (ofServed == null || !ofServed.visit().isOpen()) {
      served.remove();
      return ofTask;
    }
    return ofTask != null && ofTask.visit().isOpen() ? ofTask : ofServed;
  }

  @Nullable Participant joinAtomically() {
    CopyChanges changes = ownChanges();
    if (changes == null) {
      return null;
    }
    Visit visit = changes.visit();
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
