package io.oneheap.spring.session;

import io.oneheap.spring.stored.StoredSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * The store as one request sees it, through all its dispatches. The thread that runs a dispatch
 * keeps a session's lock from its first use to the end. Other threads lock for each call.
 */
final class Visit {
  private final Store store;
  private final List<OneHeapSession> sessions = new CopyOnWriteArrayList<>();
  private volatile @Nullable Thread dispatcher;

  /** Only the dispatcher uses these. */
  private final List<StoredSession> held = new ArrayList<>(1);

  /** Taken with the first session's lock. Leaving it saves what has been written since. */
  private @Nullable Lock spare;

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
      write();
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
    } else {
      leaveSpare();
    }
  }

  private void leaveSpare() {
    Lock taken = spare;
    spare = null;
    if (taken != null) {
      store.locks().leaveSpare(taken);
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
      if (spare == null) {
        spare = store.locks().takeSpare();
      }
    }
    return true;
  }

  /** Returns once all that the request has changed is saved. */
  void save() {
    write();
    if (isDispatching() && !held.isEmpty()) {
      try {
        leaveSpare();
      } finally {
        spare = store.locks().takeSpare();
      }
    }
  }

  private void write() {
    sessions.forEach(OneHeapSession::write);
  }

  OneHeapSession createSession() {
    OneHeapSession session = store.create(this);
    sessions.add(session);
    return session;
  }

  @Nullable OneHeapSession findById(String id) {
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
}
