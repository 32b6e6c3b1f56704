package io.oneheap.web;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpSession;
import java.util.NoSuchElementException;
import java.util.SplittableRandom;
import java.util.UUID;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.context.request.ServletRequestAttributes;

/**
 * The web session of this thread's request. Its id follows from the customer's number, so that any
 * node's clients, and the audit, know the cookie that the customer's browser would have.
 */
public final class WebSessions {
  private WebSessions() {}

  public static HttpSession create() {
    return request().getSession();
  }

  public static HttpSession current() {
    HttpSession session = request().getSession(false);
    if (session == null) {
      throw new NoSuchElementException("There is no session " + request().getRequestedSessionId());
    }
    return session;
  }

  /** Returns the id of the session that this request is to create. */
  public static String newId() {
    return idOf(Integer.parseInt(request().getParameter("customer")));
  }

  static String idOf(int customer) {
    SplittableRandom random = new SplittableRandom(customer);
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  private static HttpServletRequest request() {
    return ((ServletRequestAttributes) RequestContextHolder.currentRequestAttributes())
        .getRequest();
  }
}
