package io.oneheap.spring.session;

import static java.util.Objects.requireNonNull;

import io.oneheap.FrameworkHooks;
import io.oneheap.FrameworkHooks.Situation;
import io.oneheap.spring.stored.SessionTable;
import io.oneheap.spring.stored.StoredSession;
import io.oneheap.spring.support.Chores;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Records the accesses of requests that ended without their session's lock, such as those for
 * static files, or that are slow to ask for it. It works in the background, so that they wait for
 * nothing. Thread-safe.
 */
final class Touches {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final int MOST_WAITING = 10_000;

  private final SessionTable table;
  private final SessionLocks locks;
  private final SessionClock clock;
  private final FrameworkHooks hooks;
  private final Map<String, Use> waiting = new ConcurrentHashMap<>();

  /** The requests under way that have yet to ask for their sessions. */
  private final Set<Arrival> arrivals = ConcurrentHashMap.newKeySet();

  private record Arrival(List<String> ids, long nanos) {}

  /**
   * When some requests of one session began and ended, and the longest pause between them.
   *
   * @param isKnown whether a client has sent the id, and so knows it
   */
  private record Use(long firstNanos, long lastNanos, long pauseNanos, boolean isKnown) {
    Use and(Use other) {
      long between = Math.max(other.firstNanos - lastNanos, firstNanos - other.lastNanos);
      return new Use(
          Math.min(firstNanos, other.firstNanos),
          Math.max(lastNanos, other.lastNanos),
          Math.max(between, Math.max(pauseNanos, other.pauseNanos)),
          isKnown || other.isKnown);
    }
  }

  Touches(SessionTable table, SessionLocks locks, SessionClock clock, FrameworkHooks hooks) {
    this.hooks = hooks;
    this.locks = locks;
    this.table = table;
    this.clock = clock;
  }

  void start(Chores chores) {
    chores.repeat("Recording accesses to web sessions", PAUSE, this::settleAll);
  }

  /** Records a request's arrival if it turns out to be slow. Returns what calls that off. */
  Runnable expect(List<String> ids, long arrivedNanos) {
    Arrival arrival = new Arrival(ids, arrivedNanos);
    arrivals.add(arrival);
    return () -> arrivals.remove(arrival);
  }

  /**
   * Lets an access ride on a batch that this thread is about to save anyway. That spares a later
   * request a save of its own. Needs the session's lock.
   */
  void joinBatch(StoredSession session) {
    if (hooks.locksWrittenUnder() > 0 && !session.hasEnded()) {
      long now = clock.millis();
      if (session.soonNeedsAccess(now) && isFreeToWrite(hooks.situation())) {
        session.setAccess(now, System.currentTimeMillis());
      }
    }
  }

  private static boolean isFreeToWrite(Situation now) {
    return now.canSave() && !now.isInMoment();
  }

  private void addSlowArrivals() {
    for (Arrival arrival : List.copyOf(arrivals)) {
      if (System.nanoTime() - arrival.nanos > PAUSE.toNanos() && arrivals.remove(arrival)) {
        arrival.ids.forEach(id -> add(id, arrival.nanos, true));
      }
    }
  }

  /** The caller does the work itself if too much is waiting. */
  void add(String id, long arrivedNanos, boolean isKnown) {
    Use use = new Use(arrivedNanos, System.nanoTime(), 0, isKnown);
    if (waiting.size() < MOST_WAITING) {
      waiting.merge(id, use, Use::and);
    } else {
      touch(id, use);
    }
  }

  /** Walks a copy, or it could meet those that it puts back for ever. */
  private void settleAll() {
    addSlowArrivals();
    RuntimeException failure = null;
    for (String id : List.copyOf(waiting.keySet())) {
      Use use = requireNonNull(waiting.remove(id));
      try {
        if (touch(id, use)) {
          continue;
        }
      } catch (RuntimeException e) {
        failure = e;
      }
      waiting.merge(id, use, Use::and);
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Returns false if the session is in use. */
  private boolean touch(String id, Use use) {
    StoredSession session = table.find(id);
    if (session == null) {
      return true;
    }
    long first = clock.millisAt(use.firstNanos);
    boolean hasLapsed = Duration.ofNanos(use.pauseNanos).compareTo(session.timeout()) > 0;
    long last = hasLapsed ? first : clock.millisAt(use.lastNanos);
    return !(session.needsAccess(last) || (use.isKnown && LostLogins.isOrphan(session)))
        || locks.ifFree(
            session,
            () -> {
              if (!session.hasEnded() && first < session.deadlineMillis()) {
                session.access(last);
              }
              if (use.isKnown && session.id().equals(id)) {
                LostLogins.forgetIn(session);
              }
              return true;
            });
  }
}
