package io.oneheap.spring.session;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.session.web.http.HttpSessionIdResolver;

/**
 * Tells one request's client of an id that the request itself made, or of its logout. The cookie is
 * set at once, since a forward can finish the response without warning. It is set again before a
 * commit, since the response may have been reset, and "remember me" changes its age. Thread-safe.
 */
final class SessionCookie {
  static final String SET_COOKIE = "Set-Cookie";

  private final HttpSessionIdResolver resolver;
  private final HttpServletRequest request;
  private final HttpServletResponse response;

  private List<String> sent = List.of();
  private volatile boolean hasNews;
  private @Nullable String id;

  SessionCookie(
      HttpSessionIdResolver resolver, HttpServletRequest request, HttpServletResponse response) {
    this.resolver = resolver;
    this.request = request;
    this.response = response;
  }

  /** Notes the new id, or null for a logout. It does not touch the response. */
  synchronized void change(@Nullable String newId) {
    id = newId;
    hasNews = true;
  }

  void send() {
    if (hasNews && !response.isCommitted()) {
      replace();
    }
  }

  private synchronized void replace() {
    List<String> cookies = new ArrayList<>(response.getHeaders(SET_COOKIE));
    if (id == null) {
      resolver.expireSession(request, response);
    } else {
      resolver.setSessionId(new Forgetful(), response, id);
    }
    List<String> added = new ArrayList<>(response.getHeaders(SET_COOKIE));
    added.removeAll(cookies);
    boolean replaces = cookies.removeAll(sent);
    if (!added.isEmpty()) { // Or else it has added the same again.
      sent = added;
    }
    if (replaces) {
      cookies.addAll(sent);
      setAll(response, cookies);
    }
  }

  /** Returns the response's other cookies, which its filters and pages have set. */
  synchronized List<String> others() {
    return response.getHeaders(SET_COOKIE).stream().filter(it -> !sent.contains(it)).toList();
  }

  /** Replaces a response's cookies with at least one. */
  static void setAll(HttpServletResponse response, List<String> cookies) {
    response.setHeader(SET_COOKIE, cookies.get(0));
    cookies.stream().skip(1).forEach(cookie -> response.addHeader(SET_COOKIE, cookie));
  }

  /** Spring Session notes an id in the request, and then does not set it a second time. */
  private final class Forgetful extends HttpServletRequestWrapper {
    Forgetful() {
      super(request);
    }

    @Override
    public void setAttribute(String name, Object value) {}
  }
}
