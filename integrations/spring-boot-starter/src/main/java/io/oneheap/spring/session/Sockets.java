package io.oneheap.spring.session;

import io.oneheap.CollectedException;
import io.oneheap.spring.stored.SessionTable;
import io.oneheap.spring.stored.StoredSession;
import io.oneheap.spring.support.Chores;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Closes this node's WebSockets when their sessions end, on whichever node. It looks at this node's
 * copies of those sessions, which sends nothing until one changes. Thread-safe.
 */
final class Sockets {
  private static final Duration POLL = Duration.ofMillis(250);

  private final Map<Object, Tie> ties = new ConcurrentHashMap<>();

  private final SessionTable table;

  Sockets(SessionTable table) {
    this.table = table;
  }

  private record Tie(StoredSession session, Runnable close) {
    boolean hasEnded(SessionTable table) {
      try {
        return session.hasEnded() || table.isUnlisted(session);
      } catch (CollectedException e) {
        return true; // It ended while this node was cut off.
      }
    }
  }

  void start(Chores chores) {
    chores.repeat("Watching the sessions of WebSockets", POLL, () -> closeEnded(chores.threads()));
  }

  /** Runs {@code close} once the session has ended. It replaces an earlier tie of that name. */
  void tie(Object name, StoredSession session, Runnable close) {
    ties.put(name, new Tie(session, close));
  }

  void untie(Object name) {
    ties.remove(name);
  }

  /** Closes on other threads, because closing can wait for a slow client. */
  private void closeEnded(Executor closers) {
    ties.forEach(
        (name, tie) -> {
          if (tie.hasEnded(table) && ties.remove(name, tie)) {
            closers.execute(tie.close);
          }
        });
  }
}
