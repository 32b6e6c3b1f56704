package io.oneheap.spring.session;

import io.oneheap.spring.stored.StoredSession;
import jakarta.servlet.ServletContext;
import org.jspecify.annotations.Nullable;

/**
 * The session of a request on one of the {@link UnlockedPaths}. Its objects of copies are its own,
 * so it shares nothing with a request that has the lock. Thread-safe.
 */
final class UnlockedSession extends OneHeapHttpSession {
  /** Spring MVC removes these as it reads them. They are left for a request that can. */
  private static final String FLASH_MAPS =
      "org.springframework.web.servlet.support.SessionFlashMapManager.FLASH_MAPS";

  private UnlockedSession(OneHeapSession view, String id, ServletContext context) {
    super(view, id, false, context, Runnable::run);
  }

  /** Returns null unless a session lived under that id when the request came. */
  static @Nullable UnlockedSession find(
      Store store, Visit visit, String id, ServletContext context) {
    StoredSession stored = visit.find(id);
    OneHeapSession view = stored == null ? null : store.view(stored, null);
    if (view == null || store.wasDue(view.stored(), visit.arrivedNanos())) {
      return null;
    }
    view.bindTo(id);
    return new UnlockedSession(view, id, context);
  }

  /** Nothing would save a change that was made to a copy in place. */
  void requireUnchanged() {
    if (view().hasUnwritten()) {
      view().copies().dropChanged();
      throw UnlockedPaths.refusal("change a copied session attribute");
    }
  }

  @Override
  public @Nullable Object getAttribute(String name) {
    if (MUTEX.equals(name)) {
      return this; // Whoever has the session's own may be waiting for its lock.
    }
    return FLASH_MAPS.equals(name) ? null : super.getAttribute(name);
  }

  /** Spring sets each session-scoped bean again after every request. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public void setAttribute(String name, @Nullable Object value) {
    if (getAttribute(name) != value) {
      throw UnlockedPaths.refusal("change the session attribute \"" + name + "\"");
    }
    requireUnchanged();
  }

  @Override
  public void setMaxInactiveInterval(int seconds) {
    if (seconds != getMaxInactiveInterval()) {
      throw UnlockedPaths.refusal("change the session's timeout");
    }
  }

  @Override
  public void invalidate() {
    throw UnlockedPaths.refusal("end the session");
  }
}
