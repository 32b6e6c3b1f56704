package io.oneheap.spring.session;

import io.oneheap.spring.stored.StoredSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.springframework.session.SessionRepository;

/**
 * The store as one request sees it, through all its dispatches. The thread that runs a dispatch
 * keeps a session's lock from its first use to the end. Other threads lock for each call.
 */
final class Visit implements SessionRepository<OneHeapSession> {
  private final Store store;
  private final List<OneHeapSession> sessions = new CopyOnWriteArrayList<>();
  private volatile @Nullable Thread dispatcher;

  /** Only the dispatcher uses these. */
  private final List<StoredSession> held = new ArrayList<>(1);

  private @Nullable SessionBusyException busy;

  Visit(Store store) {
    this.store = store;
  }

  boolean isDispatching() {
    return Thread.currentThread().equals(dispatcher);
  }

  void beginDispatch() {
    dispatcher = Thread.currentThread();
  }

  /** Saves, and releases the locks. */
  void endDispatch() {
    try {
      sessions.forEach(OneHeapSession::write);
    } finally {
      dispatcher = null;
      releaseAll();
    }
  }

  private void releaseAll() {
    if (!held.isEmpty()) {
      try {
        held.remove(held.size() - 1).lock().unlock();
      } finally {
        releaseAll();
      }
    }
  }

  /** Returns why this request could not get its session, if it could not. */
  @Nullable SessionBusyException busy() {
    return busy;
  }

  /** Keeps the lock until the dispatch ends. Returns false, without it, on any other thread. */
  boolean hold(StoredSession session) {
    if (!isDispatching()) {
      return false;
    } else if (!held.contains(session)) {
      if (busy != null) {
        throw busy; // Error handlers ask for the session too, and should not wait again.
      }
      try {
        store.locks().lock(session);
      } catch (SessionBusyException e) {
        busy = e;
        throw e;
      }
      held.add(session);
    }
    return true;
  }

  /** Returns once all that the request has changed is saved. */
  void save() {
    sessions.forEach(OneHeapSession::write);
    if (isDispatching() && !held.isEmpty()) {
      store.locks().saveWrites();
    }
  }

  /** Does nothing: {@link SavingResponse} and the end of the dispatch know better when to save. */
  @Override
  public void save(OneHeapSession session) {}

  @Override
  public OneHeapSession createSession() {
    OneHeapSession session = store.create(this);
    sessions.add(session);
    return session;
  }

  @Override
  public @Nullable OneHeapSession findById(String id) {
    // Spring Session asks again after each commit, also on threads that should not wait.
    for (OneHeapSession known : sessions) {
      if (known.getId().equals(id)) {
        return known.stored().hasEnded() ? null : known;
      }
    }
    StoredSession stored = store.table().find(id);
    if (stored == null) {
      return null;
    }
    boolean live =
        hold(stored)
            ? store.isLive(stored, id)
            : store.locks().under(stored, () -> store.isLive(stored, id));
    OneHeapSession session = live ? store.view(stored, this) : null;
    if (session != null) {
      sessions.add(session);
    }
    return session;
  }

  @Override
  public void deleteById(String id) {
    sessions.forEach(OneHeapSession::write); // Lists a new one, and listeners read the copies.
    store.delete(id);
  }
}
