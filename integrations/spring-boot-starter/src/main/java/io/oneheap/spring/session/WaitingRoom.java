package io.oneheap.spring.session;

import static java.util.Objects.requireNonNullElse;

import io.oneheap.RequestHooks;
import io.oneheap.RequestHooks.Request;
import jakarta.servlet.http.HttpServletRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The bound on the requests that wait for locks. The node refuses those that can be repeated. The
 * others wait beyond the bound, and the container gets a spare thread for each. Once those are used
 * up, more like them are kept out before any of their code has run. Thread-safe.
 */
final class WaitingRoom {
  /** Half of the threads that Tomcat and Jetty have by default. */
  static final int MOST_WAITING = 100;

  /** How many times the bound may wait beyond it, at no cost in threads to other pages. */
  static final int SPARE_ROOMS = 8;

  /** See {@link SpareThreads#lend}. */
  interface Lender {
    @Nullable Runnable lend(HttpServletRequest request, int most);
  }

  private final RequestHooks hooks;
  private final Lender threads;
  private final int bound;
  private final WatchedCode code;

  /** Counts the requests beyond the spare threads, by path and by whole address. */
  private final Map<String, Integer> overflow = new ConcurrentHashMap<>();

  WaitingRoom(RequestHooks hooks, int bound, Lender threads) {
    this.threads = threads;
    this.hooks = hooks;
    this.bound = bound;
    this.code = new WatchedCode(hooks);
  }

  WatchedCode code() {
    return code;
  }

  Request enter(BooleanSupplier mayRefuse) {
    return hooks.beginRequest(bound, mayRefuse);
  }

  /** Notes a request that waits beyond the bound. Returns what ends that. */
  Runnable overflow(HttpServletRequest request) {
    Runnable takeBack = threads.lend(request, bound * SPARE_ROOMS);
    if (takeBack != null) {
      return takeBack;
    }
    String path = String.valueOf(request.getRequestURI());
    String address = addressOf(request);
    // A burst on one address is kept out by that address, and must not close its whole path.
    int onPath = 2L * (count(address, 1) - 1) < bound ? 1 : 0;
    count(path, onPath);
    return () -> {
      count(path, -onPath);
      count(address, -1);
    };
  }

  private int count(String key, int change) {
    Integer now =
        overflow.compute(
            key,
            (same, was) -> {
              int sum = requireNonNullElse(was, 0) + change;
              return sum == 0 ? null : sum;
            });
    return requireNonNullElse(now, 0);
  }

  /**
   * Returns whether to refuse a request as it arrives. The whole address comes first, since other
   * queries on that path may be for other locks.
   */
  boolean keepsOut(HttpServletRequest request) {
    return !overflow.isEmpty()
        && (2L * overflow.getOrDefault(addressOf(request), 0) >= bound
            || 4L * overflow.getOrDefault(request.getRequestURI(), 0) >= 3L * bound)
        && !FirstFilters.haveHadEffect(request)
        && code.areFirstFiltersWatched(request)
        && hooks.refuseIfFull();
  }

  private static String addressOf(HttpServletRequest request) {
    return request.getMethod() + " " + request.getRequestURI() + "?" + request.getQueryString();
  }
}
