package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks.Situation;
import io.oneheap.LockBusyException;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why the starter has ended a request, and what its client is told. The answers are plain text, and
 * not by {@code sendError}, since the error page would need the session too.
 *
 * @param isRepeatable see {@link Place#isRepeatable(Throwable)}
 */
record Refusal(RuntimeException cause, boolean isRepeatable) {
  private static final String BUSY_LOCK = "Too many requests are waiting for the same data.";

  /** Returns the cause, to be thrown. A block of the program's that it cuts short is not saved. */
  static RuntimeException cut(Store store, Visit visit, RuntimeException cause) {
    Situation now = store.hooks().situation();
    if (now.canSave()
        && now.locks() > visit.requestsLocks()
        && store.hooks().unsavedWrites().getAsBoolean()
        && visit.isOpenRequest()) {
      store.hooks().refuseBatch(cause);
    }
    return cause;
  }

  /** Returns null if the container must answer, as it does for any other exception. */
  static @Nullable Refusal behind(
      Exception thrown, Exchange exchange, HttpServletRequest asked, HttpServletResponse http) {
    RuntimeException noSession = exchange.visit().busy();
    RuntimeException cause = noSession != null ? noSession : refusalIn(thrown);
    if (cause == null || http.isCommitted()) {
      return null;
    }
    Place place = exchange.visit().place();
    if (!exchange.async().hasBegun() && place.isRepeatable(cause) && place.isRepeatable(thrown)) {
      return new Refusal(cause, true);
    }
    boolean hasErrorPage = noSession == null && asked.getDispatcherType() != DispatcherType.ERROR;
    return hasErrorPage ? null : new Refusal(cause, false);
  }

  private static @Nullable RuntimeException refusalIn(Exception thrown) {
    return (RuntimeException)
        Causes.of(thrown)
            .filter(
                it ->
                    it instanceof LockBusyException
                        || it instanceof SessionBusyException
                        || it instanceof NoRoomForSessionException)
            .findFirst()
            .orElse(null);
  }

  /** Answers a request of which nothing has run. */
  static void atArrival(HttpServletResponse http) throws IOException {
    askAgain(http, BUSY_LOCK);
  }

  /** Keeps the cookies, since a filter may have used up the token that the client had. */
  void answer(Exchange exchange, HttpServletRequest asked, HttpServletResponse http)
      throws IOException {
    List<String> cookies = exchange.cookie().others();
    int error =
        asked.getDispatcherType() == DispatcherType.ERROR
            ? http.getStatus()
            : HttpServletResponse.SC_INTERNAL_SERVER_ERROR;
    http.reset();
    if (!cookies.isEmpty()) {
      SessionCookie.setAll(http, cookies);
    }
    if (!isRepeatable) {
      say(http, error, reason() + " Your request may have been carried out.");
    } else if (cause instanceof NoRoomForSessionException) {
      say(http, HttpServletResponse.SC_SERVICE_UNAVAILABLE, reason()); // Nobody knows until when.
    } else {
      askAgain(http, reason());
    }
  }

  private String reason() {
    if (cause instanceof NoRoomForSessionException) {
      return "This site has no room for new visitors at the moment.";
    }
    return cause instanceof LockBusyException
        ? BUSY_LOCK
        : "Another request is still using this session.";
  }

  private static void askAgain(HttpServletResponse http, String reason) throws IOException {
    http.setHeader("Retry-After", "1");
    say(http, HttpServletResponse.SC_SERVICE_UNAVAILABLE, reason + " Try again.");
  }

  private static void say(HttpServletResponse http, int status, String text) throws IOException {
    http.setStatus(status);
    http.setContentType("text/plain");
    http.getWriter().println(text);
  }
}
