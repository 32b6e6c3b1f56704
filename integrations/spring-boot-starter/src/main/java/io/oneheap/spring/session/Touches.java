package io.oneheap.spring.session;

import io.oneheap.spring.stored.SessionTable;
import io.oneheap.spring.stored.StoredSession;
import java.time.Duration;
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
  private final SessionClock clock;
  private final Set<String> waiting = ConcurrentHashMap.newKeySet();

  Touches(SessionTable table, SessionClock clock) {
    this.table = table;
    this.clock = clock;
  }

  void start(Chores chores) {
    chores.repeat("Recording accesses to web sessions", PAUSE, () -> waiting.forEach(this::settle));
  }

  /** The caller does the work itself if too much is waiting. */
  void add(String id) {
    if (waiting.size() < MOST_WAITING) {
      waiting.add(id);
    } else {
      touch(id);
    }
  }

  private void settle(String id) {
    waiting.remove(id);
    if (!touch(id)) {
      waiting.add(id);
    }
  }

  /** Returns false if the session is in use. */
  private boolean touch(String id) {
    StoredSession session = table.find(id);
    long now = clock.millis();
    return session == null
        || !session.needsAccess(now)
        || SessionLocks.ifFree(
            session,
            () -> {
              if (!session.hasEnded() && now < session.deadlineMillis()) {
                session.access(now);
              }
              return true;
            });
  }
}
