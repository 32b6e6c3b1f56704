package io.oneheap.spring.session;

import io.oneheap.spring.stored.StoredSession;
import io.oneheap.spring.stored.Timetable;
import io.oneheap.spring.stored.Timetable.Entry;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;
import org.springframework.context.SmartLifecycle;
import org.springframework.util.function.ThrowingSupplier;

/**
 * Ends the sessions whose time has passed. Only the node that holds one named lock does so. The
 * others wait for that lock, which sends nothing, so the work is the same for any number of nodes.
 */
final class Sweeper implements SmartLifecycle {
  private static final Log LOG = LogFactory.getLog(Sweeper.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** Bounds the share of the servers that expiry can take from requests. */
  private static final int WORKERS = 16;

  private final Store store;
  private final Timetable timetable;
  private final Lock office;
  private volatile @Nullable Chores running;
  private volatile boolean failing;

  Sweeper(Store store) {
    this.store = store;
    this.timetable = store.table().timetable();
    this.office = store.expiryLock();
  }

  @Override
  public void start() {
    Chores chores = new Chores("oneheap-session-expiry");
    running = chores;
    chores.repeat("The expiry of web sessions", PAUSE, () -> sweepInOffice(chores));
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

  private void sweepInOffice(Chores chores) throws InterruptedException {
    office.lockInterruptibly();
    try {
      while (!chores.isClosed()) {
        sweep(chores);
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
  private void sweep(Chores chores) throws InterruptedException {
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    for (long time : timetable.due()) {
      try {
        chores
            .threads()
            .submit(() -> timetable.drain(time, entries -> settleAll(entries, chores, failure)))
            .get();
      } catch (ExecutionException e) {
        failure.set(e.getCause());
      }
    }
    if (failure.get() != null && !failing && !chores.isClosed()) {
      LOG.warn("The expiry of some web sessions failed, and will be tried again", failure.get());
    }
    failing = failure.get() != null;
  }

  /** Returns the entries that failed. */
  private List<Entry> settleAll(
      List<Entry> entries, Chores chores, AtomicReference<@Nullable Throwable> failure) {
    Queue<Entry> left = new ConcurrentLinkedQueue<>(entries);
    Queue<Entry> failed = new ConcurrentLinkedQueue<>();
    Runnable worker =
        () -> {
          for (Entry entry = left.poll(); entry != null; entry = left.poll()) {
            try {
              settle(entry);
            } catch (RuntimeException | Error e) {
              failure.set(e);
              failed.add(entry);
            }
          }
        };
    List<Callable<Object>> workers =
        Collections.nCopies(Math.min(WORKERS, entries.size()), Executors.callable(worker));
    for (Future<?> task : ThrowingSupplier.of(() -> chores.threads().invokeAll(workers)).get()) {
      ThrowingSupplier.of(task::get).get();
    }
    return List.copyOf(failed);
  }

  /** Looks without the lock first, so a session that is in use stays on its node. */
  private void settle(Entry entry) {
    StoredSession session = entry.session();
    if (!entry.counts()) {
      return;
    } else if (store.table().isUnlisted(session)) {
      if (!end(session)) {
        timetable.fileSoon(session);
      }
    } else if (store.clock().millis() < session.removalMillis() || !end(session)) {
      timetable.file(entry);
    }
  }

  /** Returns false if the session is in use, or turns out to be live, or yet may. */
  private boolean end(StoredSession session) {
    long askedNanos = System.nanoTime();
    return store
        .locks()
        .ifFree(
            session,
            () -> {
              store.stalls().noteWaitSince(askedNanos);
              return !(store.isDue(session) && store.stalls().isInGrace())
                  && !store.isLive(session, session.id(), askedNanos);
            });
  }
}
