package io.oneheap.spring.session;

import io.oneheap.spring.stored.SessionTable;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.springframework.session.SessionIdGenerator;
import org.springframework.session.UuidSessionIdGenerator;

/**
 * Draws random ids ahead of need, and asks for their locks. So a new session or a login finds its
 * id's lock on the node. Thread-safe.
 */
final class ReadyIds implements SessionIdGenerator {
  private static final int AHEAD = 16;

  private final SessionIdGenerator random;
  private final SessionTable table;
  private final Queue<String> ready = new ArrayDeque<>();

  private ReadyIds(SessionIdGenerator random, SessionTable table) {
    this.random = random;
    this.table = table;
  }

  /** A program's own generator may depend on its request, so that is left as it is. */
  static SessionIdGenerator of(SessionIdGenerator ids, SessionTable table) {
    return ids instanceof UuidSessionIdGenerator ? new ReadyIds(ids, table) : ids;
  }

  @Override
  public String generate() {
    String id = null;
    while (id == null) {
      String later = random.generate();
      table.expectChangeOf(later);
      id = exchange(later);
    }
    return id;
  }

  /** Returns null until there are enough. */
  private synchronized @Nullable String exchange(String later) {
    ready.add(later);
    return ready.size() > AHEAD ? ready.remove() : null;
  }
}
