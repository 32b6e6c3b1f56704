package io.oneheap.spring.session;

import jakarta.servlet.ServletContext;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.session.web.http.HttpSessionIdResolver;

/**
 * Which session one HTTP request has, through all its dispatches. Once another request has ended
 * that session or changed its id, this one has none, as if it had arrived afterwards.
 */
final class Exchange {
  private final Visit visit;
  private final HttpSessionIdResolver idResolver;
  private final HttpServletRequest request;
  private final HttpServletResponse response;
  private final ServletContext context;
  private final SessionCookie cookie;

  private volatile boolean searched;
  private volatile @Nullable String requestedId;
  private volatile @Nullable OneHeapHttpSession session;

  Exchange(
      Store store,
      HttpSessionIdResolver idResolver,
      HttpServletRequest request,
      HttpServletResponse response) {
    this.visit = new Visit(store);
    this.idResolver = idResolver;
    this.request = request;
    this.response = response;
    this.context = request.getServletContext();
    this.cookie = new SessionCookie(idResolver, request, response);
  }

  Visit visit() {
    return visit;
  }

  /** Returns once the request's changes are saved, and its response has the right cookie. */
  void prepareResponse() {
    visit.save();
    cookie.send();
  }

  void sendCookie() {
    cookie.send();
  }

  @Nullable String requestedId() {
    search();
    return requestedId;
  }

  @Nullable OneHeapHttpSession session() {
    search();
    OneHeapHttpSession known = session;
    return known != null && known.isCurrent() ? known : null;
  }

  private void search() {
    if (searched) {
      return;
    }
    List<String> ids = idResolver.resolveSessionIds(request);
    requestedId = ids.isEmpty() ? null : ids.get(0);
    for (String id : ids) {
      OneHeapSession found = visit.findById(id);
      if (found != null) {
        found.access();
        requestedId = id;
        session = new OneHeapHttpSession(found, id, false, context, this::invalidated);
        break;
      }
    }
    searched = true;
  }

  OneHeapHttpSession createSession() {
    if (response.isCommitted()) {
      throw new IllegalStateException(
          "Cannot create a session after the response has been committed.");
    }
    OneHeapSession made = visit.createSession();
    OneHeapHttpSession created =
        new OneHeapHttpSession(made, made.getId(), true, context, this::invalidated);
    session = created;
    announce(created.getId());
    return created;
  }

  String changeSessionId() {
    OneHeapHttpSession current = session();
    if (current == null) {
      throw new IllegalStateException("This request has no session whose id could change.");
    }
    current.changeId();
    announce(current.getId());
    return current.getId();
  }

  private void announce(String id) {
    cookie.change(id);
    cookie.send();
  }

  /** A program may keep the session for longer than the response, so only a dispatch sends. */
  private void invalidated() {
    cookie.change(null);
    if (visit.isDispatching()) {
      cookie.send();
    }
  }
}
