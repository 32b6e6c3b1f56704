package io.oneheap.spring.session;

import static java.util.Objects.requireNonNullElse;

import io.oneheap.RequestHooks;
import io.oneheap.RequestHooks.Request;
import jakarta.servlet.http.HttpServletRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * The bound on the requests that wait for locks. The node refuses those that can be repeated. The
 * others wait beyond the bound, so more like them are kept out before any of their code has run.
 * Thread-safe.
 */
final class WaitingRoom {
  /** Half of the threads that Tomcat and Jetty have by default. */
  static final int MOST_WAITING = 100;

  private final RequestHooks hooks;
  private final int bound;
  private final WatchedCode code;

  /** Counts the requests beyond the bound, each under its path and under its whole address. */
  private final Map<String, Integer> overflow = new ConcurrentHashMap<>();

  WaitingRoom(RequestHooks hooks, int bound) {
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
        && hooks.refuseIfFull();
  }

  private static String addressOf(HttpServletRequest request) {
    return request.getMethod() + " " + request.getRequestURI() + "?" + request.getQueryString();
  }
}
