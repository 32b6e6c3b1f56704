package io.oneheap.spring.session;

import jakarta.servlet.ServletContext;
import java.util.concurrent.Executor;

/**
 * Adds Servlet 6.1's accessor. It is a class apart, since reflection on it fails under Servlet 6.0,
 * and a JSP reads a session's properties by reflection.
 */
final class AccessibleSession extends OneHeapHttpSession {
  private final Store store;

  AccessibleSession(
      OneHeapSession session,
      String id,
      boolean isNew,
      ServletContext context,
      Executor invalidator) {
    super(session, id, isNew, context, invalidator);
    this.store = session.store();
  }

  @Override
  public Accessor getAccessor() {
    return accessor(new OneHeapSessionRepository(store), getId(), getServletContext());
  }

  /** It outlives the request, so it keeps nothing of that. */
  private static Accessor accessor(
      OneHeapSessionRepository sessions, String id, ServletContext context) {
    return user ->
        sessions.withLock(
            id,
            session -> {
              session.access();
              user.accept(of(session, id, false, context, Runnable::run));
              return true;
            });
  }
}
