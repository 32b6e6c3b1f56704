package io.oneheap.spring.session;

import jakarta.servlet.ServletContext;
import jakarta.servlet.http.HttpSession;
import java.time.Duration;
import java.util.Collections;
import java.util.Enumeration;
import org.jspecify.annotations.Nullable;

/**
 * A session as the servlet API shows it. It tells only the id under which it was found, or the one
 * that it chose itself, so a login's new id cannot reach a holder of the old one. Thread-safe.
 */
final class OneHeapHttpSession implements HttpSession {
  private final OneHeapSession session;
  private final ServletContext context;
  private final boolean isNew;
  private final Runnable whenInvalidated;
  private volatile String id;
  private volatile @Nullable Object socketListener;

  OneHeapHttpSession(
      OneHeapSession session,
      String id,
      boolean isNew,
      ServletContext context,
      Runnable whenInvalidated) {
    this.session = session;
    this.id = id;
    this.isNew = isNew;
    this.context = context;
    this.whenInvalidated = whenInvalidated;
  }

  /** Returns false once the session has ended, or another request has changed its id. */
  boolean isCurrent() {
    return session.livesAt(id);
  }

  void changeId() {
    String old = id;
    id = session.changeSessionId(old);
    session.store().events().idChanged(this, old);
  }

  /** Closes the WebSockets of this id on this node, once the session has ended on any. */
  void closeAtEnd(Runnable close) {
    session.store().sockets().tie("session " + id, session.stored(), close);
  }

  @Override
  public String getId() {
    return id;
  }

  @Override
  public ServletContext getServletContext() {
    return context;
  }

  @Override
  public long getCreationTime() {
    return live().getCreationTime().toEpochMilli();
  }

  @Override
  public long getLastAccessedTime() {
    return live().getLastAccessedTime().toEpochMilli();
  }

  @Override
  public int getMaxInactiveInterval() {
    return (int) session.getMaxInactiveInterval().toSeconds();
  }

  @Override
  public void setMaxInactiveInterval(int seconds) {
    session.setMaxInactiveInterval(Duration.ofSeconds(seconds));
  }

  @Override
  public boolean isNew() {
    session.requireLive();
    return isNew;
  }

  @Override
  public @Nullable Object getAttribute(String name) {
    session.requireLive();
    return TomcatSockets.LISTENER.equals(name) ? socketListener : session.getAttribute(name);
  }

  @Override
  public Enumeration<String> getAttributeNames() {
    return Collections.enumeration(live().getAttributeNames());
  }

  @Override
  public void setAttribute(String name, @Nullable Object value) {
    if (TomcatSockets.LISTENER.equals(name) && value != null) {
      socketListener = value;
      closeAtEnd(() -> SessionEvents.unbind(this, name, value));
      return;
    }
    Object old = session.replaceAttribute(name, value);
    session.store().events().attributeChanged(this, name, old, value);
  }

  @Override
  public void removeAttribute(String name) {
    setAttribute(name, null);
  }

  @Override
  public void invalidate() {
    live().invalidate();
    whenInvalidated.run();
  }

  private OneHeapSession live() {
    session.requireLive();
    return session;
  }
}
