package io.oneheap.spring.session;

import io.oneheap.CollectedException;
import io.oneheap.spring.stored.StoredClock;
import io.oneheap.spring.stored.StoredSession;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets a request record its access with its first save, and not in a save of its own. If that has
 * not come in a minute, or when half the session's remaining time is gone, another thread notes the
 * access beside the clock. So the session never seems to have expired. Thread-safe.
 */
final class DeferredAccesses {
  private static final Duration PAUSE = Duration.ofMillis(20);

  /** With less time left, a note might come too late. */
  private static final long LEAST_MILLIS_LEFT = 10_000;

  /** A request that has failed never saves, and its access should not wait for long. */
  private static final long MOST_MILLIS_DEFERRED = 60_000;

  private final StoredClock published;
  private final SessionClock clock;
  private final SessionLocks locks;
  private final Set<Access> waiting = ConcurrentHashMap.newKeySet();

  /** One request's access, which is not yet saved. */
  final class Access {
    final StoredSession session;
    private final long millis;
    private volatile long noteAtMillis;
    private volatile boolean isWritten;

    private Access(StoredSession session, long millis, long noteAtMillis) {
      this.session = session;
      this.millis = millis;
      this.noteAtMillis = noteAtMillis;
    }

    /** Needs the session's lock. */
    void write() {
      if (!session.hasEnded()) {
        session.access(clock.millis());
      }
      isWritten = true;
    }

    private boolean writeLate() {
      if (!session.hasEnded()) {
        session.access(millis);
      }
      return true;
    }

    /** Follows a save of a request that has never failed. Returns whether the access is saved. */
    boolean settle() {
      if (isWritten) {
        waiting.remove(this);
      }
      return isWritten;
    }

    /** For a thread that has output to send, and cannot write. It gives up in an outage. */
    void noteNow() {
      if (noteAtMillis != 0) {
        noteAtMillis = 0;
        BlockCopies.holdsWithin(BlockCopies.PATIENCE, () -> !waiting.contains(this));
      }
    }
  }

  DeferredAccesses(StoredClock published, SessionClock clock, SessionLocks locks) {
    this.locks = locks;
    this.published = published;
    this.clock = clock;
  }

  void start(Chores chores) {
    chores.repeat("Noting the accesses of long requests", PAUSE, this::noteOverdue);
  }

  /** Returns null if the access must be recorded at once. */
  @Nullable Access defer(StoredSession session, long nowMillis) {
    long left = session.deadlineMillis() - nowMillis;
    if (left < LEAST_MILLIS_LEFT) {
      return null;
    }
    Access access =
        new Access(session, nowMillis, nowMillis + Math.min(left / 2, MOST_MILLIS_DEFERRED));
    waiting.add(access);
    return access;
  }

  private void noteOverdue() {
    long now = waiting.isEmpty() ? 0 : clock.millis();
    for (Access access : List.copyOf(waiting)) {
      if (access.noteAtMillis < now) {
        try {
          StoredSession session = access.session;
          // The lock is free if the request has failed.
          if (!locks.ifFree(session, access::writeLate)) {
            published.accesses().add(session, access.millis, now);
          }
        } catch (CollectedException e) {
          // It ended while this node was cut off.
        }
        waiting.remove(access);
      }
    }
  }
}
