package io.oneheap.spring.session;

import io.oneheap.spring.stored.SessionTable;
import io.oneheap.spring.stored.StoredSession;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Records the accesses of requests that ended without their session's lock, such as those for
 * static files. It works in the background, so that they wait for nothing. Thread-safe.
 */
final class Touches {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final int MOST_WAITING = 10_000;

  private final SessionTable table;
  private final SessionLocks locks;
  private final SessionClock clock;
  private final Set<String> waiting = ConcurrentHashMap.newKeySet();

  Touches(SessionTable table, SessionLocks locks, SessionClock clock) {
    this.locks = locks;
    this.table = table;
    this.clock = clock;
  }

  void start(Chores chores) {
    chores.repeat("Recording accesses to web sessions", PAUSE, this::settleAll);
  }

  /** The caller does the work itself if too much is waiting. */
  void add(String id) {
    if (waiting.size() < MOST_WAITING) {
      waiting.add(id);
    } else {
      touch(id);
    }
  }

  /** Walks a copy, or it could meet those that it puts back for ever. */
  private void settleAll() {
    RuntimeException failure = null;
    for (String id : List.copyOf(waiting)) {
      waiting.remove(id);
      try {
        if (touch(id)) {
          continue;
        }
      } catch (RuntimeException e) {
        failure = e;
      }
      waiting.add(id);
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Returns false if the session is in use. */
  private boolean touch(String id) {
    StoredSession session = table.find(id);
    long now = clock.millis();
    return session == null
        || !session.needsAccess(now)
        || locks.ifFree(
            session,
            () -> {
              if (!session.hasEnded() && now < session.deadlineMillis()) {
                session.access(now);
              }
              return true;
            });
  }
}
