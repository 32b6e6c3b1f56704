package io.oneheap.spring.session;

import io.oneheap.spring.stored.StoredSession;
import io.oneheap.spring.stored.Timetable;
import io.oneheap.spring.stored.Timetable.Entry;
import io.oneheap.spring.support.Chores;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;
import org.springframework.context.SmartLifecycle;

/**
 * Ends the sessions whose time has passed. Only the node that holds one named lock does so. The
 * others wait for that lock, which sends nothing, so the work is the same for any number of nodes.
 */
final class Sweeper implements SmartLifecycle {
  private static final Log LOG = LogFactory.getLog(Sweeper.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** Bounds the threads that listeners can keep. */
  private static final int MOST_STUCK = 1000;

  private final Store store;
  private final int mostStuck;
  private final Timetable timetable;
  private final Lock office;
  private volatile @Nullable Chores running;

  /** The latest failure since the last sweep. */
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  private volatile boolean failing;

  /** The earliest time whose sessions this node has yet to settle, while that is its job. */
  private volatile long unsettledMillis = Long.MAX_VALUE;

  Sweeper(Store store) {
    this(store, MOST_STUCK);
  }

  Sweeper(Store store, int mostStuck) {
    this.mostStuck = mostStuck;
    this.store = store;
    this.timetable = store.table().timetable();
    this.office = store.expiryLock();
  }

  @Override
  public void start() {
    Chores chores = new Chores("oneheap-session-expiry");
    running = chores;
    ExpiryWorkers workers =
        new ExpiryWorkers(chores.threads(), mostStuck, this::settle, failure::set);
    chores.repeat("The expiry of web sessions", PAUSE, () -> sweepInOffice(chores, workers));
    chores.repeat("Watching the listeners of expired web sessions", PAUSE, workers::replaceStuck);
  }

  @Override
  public void stop() {
    Chores chores = running;
    running = null;
    if (chores != null) {
      chores.close();
    }
  }

  @Override
  public boolean isRunning() {
    return running != null;
  }

  /** Returns how late the expiry is, or 0 if another node is seeing to it. */
  long lagMillis() {
    return Math.max(0, store.clock().millis() - unsettledMillis);
  }

  /** A node whose listeners keep too many threads leaves the work to another. */
  private void sweepInOffice(Chores chores, ExpiryWorkers workers) throws InterruptedException {
    if (workers.areTooManyStuck()) { // All nodes may be, and then one must still tell of the lag.
      unsettledMillis = timetable.due().stream().findFirst().orElse(Long.MAX_VALUE);
      return;
    }
    unsettledMillis = Long.MAX_VALUE;
    office.lockInterruptibly();
    try {
      while (!chores.isClosed() && !workers.areTooManyStuck()) {
        sweep(chores, workers);
        Thread.sleep(PAUSE.toMillis());
      }
    } finally {
      office.unlock();
    }
  }

  /**
   * No session or page that fails holds up the others: a full store refuses to file a live session
   * until idle ones have ended. Other threads do the writing, since a refusal fails all that its
   * thread does until it has left its last lock.
   */
  private void sweep(Chores chores, ExpiryWorkers workers) throws InterruptedException {
    long startMillis = store.clock().millis();
    unsettledMillis = Math.min(unsettledMillis, startMillis);
    long firstLeftMillis = startMillis;
    for (long time : timetable.due()) {
      unsettledMillis = Math.min(firstLeftMillis, time);
      try {
        chores.threads().submit(() -> timetable.drain(time, workers::settleAll)).get();
      } catch (ExecutionException e) {
        failure.set(e.getCause());
      }
      firstLeftMillis = failure.get() == null ? firstLeftMillis : unsettledMillis;
    }
    unsettledMillis = firstLeftMillis;
    Throwable cause = failure.getAndSet(null);
    if (cause != null && !failing && !chores.isClosed()) {
      LOG.warn("The expiry of some web sessions failed, and will be tried again", cause);
    }
    failing = cause != null;
  }

  /** Looks without the lock first, so a session that is in use stays on its node. */
  private void settle(Entry entry, Runnable beforeListeners) {
    StoredSession session = entry.session();
    if (!entry.counts()) {
      return;
    } else if (store.table().isUnlisted(session)) {
      if (!end(session, beforeListeners)) {
        timetable.fileSoon(session);
      }
    } else if (store.clock().millis() < session.removalMillis() || !end(session, beforeListeners)) {
      timetable.file(entry);
    }
  }

  /** Returns false if the session is in use, or turns out to be live, or yet may. */
  private boolean end(StoredSession session, Runnable beforeListeners) {
    long askedNanos = System.nanoTime();
    return store
        .locks()
        .ifFree(
            session,
            () -> {
              store.stalls().noteWaitSince(askedNanos);
              if (store.isDue(session) && store.stalls().isInGrace()) {
                return false;
              }
              boolean isDeleted = store.table().isUnlisted(session);
              if (isDeleted || store.wasDue(session, askedNanos)) {
                beforeListeners.run();
                store.end(session, !isDeleted);
              }
              return session.hasEnded();
            });
  }
}
