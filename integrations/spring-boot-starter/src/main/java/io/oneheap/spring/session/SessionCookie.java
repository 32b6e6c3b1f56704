package io.oneheap.spring.session;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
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
  private static final String SET_COOKIE = "Set-Cookie";

  private final HttpSessionIdResolver resolver;
  private final HttpServletRequest request;
  private final HttpServletResponse response;
  private final List<String> sent = new ArrayList<>(0);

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
    cookies.removeAll(sent);
    sent.clear();
    if (id == null) {
      resolver.expireSession(request, new Recorder());
    } else {
      resolver.setSessionId(new Forgetful(), new Recorder(), id);
    }
    cookies.addAll(sent);
    if (!sent.isEmpty()) {
      response.setHeader(SET_COOKIE, cookies.remove(0));
      cookies.forEach(cookie -> response.addHeader(SET_COOKIE, cookie));
    }
  }

  /** Spring Session notes an id in the request, and then does not set it a second time. */
  private final class Forgetful extends HttpServletRequestWrapper {
    Forgetful() {
      super(request);
    }

    @Override
    public void setAttribute(String name, Object value) {}
  }

  private final class Recorder extends HttpServletResponseWrapper {
    Recorder() {
      super(response);
    }

    @Override
    public void addHeader(String name, String value) {
      if (SET_COOKIE.equalsIgnoreCase(name)) {
        sent.add(value);
      } else {
        super.addHeader(name, value);
      }
    }
  }
}
