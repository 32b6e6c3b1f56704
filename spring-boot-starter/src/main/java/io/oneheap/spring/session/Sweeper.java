package io.oneheap.spring.session;

import io.oneheap.spring.stored.StoredSession;
import io.oneheap.spring.stored.Timetable;
import io.oneheap.spring.stored.Timetable.Entry;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;
import org.springframework.context.SmartLifecycle;
import org.springframework.scheduling.concurrent.CustomizableThreadFactory;
import org.springframework.util.function.ThrowingSupplier;

/**
 * Ends the sessions whose time has passed. Only the node that holds one named lock does so. The
 * others wait for that lock, which sends nothing, so the work is the same for any number of nodes.
 */
final class Sweeper implements SmartLifecycle {
  private static final Log LOG = LogFactory.getLog(Sweeper.class);

  /** Bounds the share of the servers that expiry can take from requests. */
  private static final int WORKERS = 16;

  private final Store store;
  private final Timetable timetable;
  private final Lock office;
  private volatile @Nullable ExecutorService threads;

  Sweeper(Store store, Lock office) {
    this.store = store;
    this.timetable = store.table().timetable();
    this.office = office;
  }

  @Override
  public void start() {
    CustomizableThreadFactory factory = new CustomizableThreadFactory("oneheap-session-expiry-");
    factory.setDaemon(true);
    ExecutorService pool = Executors.newFixedThreadPool(1 + WORKERS, factory);
    threads = pool;
    pool.execute(() -> run(pool));
  }

  @Override
  public void stop() {
    ExecutorService pool = threads;
    threads = null;
    if (pool != null) {
      pool.shutdownNow();
    }
  }

  @Override
  public boolean isRunning() {
    return threads != null;
  }

  private void run(ExecutorService pool) {
    try {
      while (!pool.isShutdown()) {
        try {
          sweepInOffice(pool);
        } catch (RuntimeException e) {
          if (!pool.isShutdown()) {
            LOG.warn("The expiry of web sessions failed, and will start again", e);
          }
          TimeUnit.SECONDS.sleep(1);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void sweepInOffice(ExecutorService pool) throws InterruptedException {
    office.lockInterruptibly();
    try {
      while (!pool.isShutdown()) {
        timetable.drainDue(entries -> settleAll(entries, pool));
        TimeUnit.SECONDS.sleep(1);
      }
    } finally {
      office.unlock();
    }
  }

  private void settleAll(List<Entry> entries, ExecutorService pool) {
    List<Callable<Object>> tasks =
        entries.stream().map(entry -> Executors.callable(() -> settle(entry))).toList();
    for (Future<?> task : ThrowingSupplier.of(() -> pool.invokeAll(tasks)).get()) {
      ThrowingSupplier.of(task::get).get();
    }
  }

  /** Looks without the lock first, so a session that is in use stays on its node. */
  private void settle(Entry entry) {
    if (entry.counts() && !expire(entry.session())) {
      timetable.file(entry);
    }
  }

  private boolean expire(StoredSession session) {
    if (session.deadlineMillis() > System.currentTimeMillis() || !session.lock().tryLock()) {
      return false;
    }
    try {
      return !store.isLive(session, session.id());
    } finally {
      session.lock().unlock();
    }
  }
}
