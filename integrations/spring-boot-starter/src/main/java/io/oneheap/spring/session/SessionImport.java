package io.oneheap.spring.session;

import io.oneheap.HeapException;
import io.oneheap.spring.session.ImportBatch.Incoming;
import io.oneheap.spring.session.ImportBatch.Times;
import io.oneheap.spring.session.ImportResult.Refusal;
import io.oneheap.spring.stored.StoredSession;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.session.Session;
import org.springframework.util.ReflectionUtils;

/**
 * One import of another store's sessions. The caller hands out ids to workers. They read those
 * sessions, gather them by their time in the timetable, and save each full {@link ImportBatch}.
 */
final class SessionImport {
  private static final int BATCH_SIZE = 64;
  private static final int WORKERS = 16;

  /** Bounds the sessions that wait in memory. Beyond it the oldest batch goes as it is. */
  private static final int MOST_FILLING = 128;

  private final Store store;
  private final Function<String, ? extends @Nullable Session> source;
  private final Map<String, Object> marks;
  private final ImportTally tally = new ImportTally();
  private final Semaphore idleWorkers = new Semaphore(WORKERS);
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  /** By time, oldest first. Its monitor guards it. */
  private final Map<Long, ImportBatch> filling = new LinkedHashMap<>();

  SessionImport(Store store, Function<String, ? extends @Nullable Session> source) {
    this.store = store;
    this.source = source;
    this.marks = store.table().imported();
  }

  /** No worker outlasts this call, however it ends. */
  ImportResult run(Iterator<String> ids) {
    try {
      while (failure.get() == null && ids.hasNext()) {
        List<String> some = new ArrayList<>();
        while (some.size() < BATCH_SIZE && ids.hasNext()) {
          some.add(ids.next());
        }
        start(() -> take(some));
      }
      awaitWorkers();
      filling.values().forEach(batch -> start(() -> batch.save(tally)));
    } finally {
      awaitWorkers();
    }
    Throwable cause = failure.get();
    if (cause != null) {
      ReflectionUtils.rethrowRuntimeException(cause);
    }
    return tally.result();
  }

  private void start(Runnable work) {
    if (Thread.currentThread().isInterrupted()) {
      throw new CancellationException("The import was interrupted, with " + tally.result());
    }
    idleWorkers.acquireUninterruptibly();
    try {
      store.threads().execute(() -> workUnlessFailed(work));
    } catch (RuntimeException | Error e) {
      idleWorkers.release();
      throw e;
    }
  }

  private void workUnlessFailed(Runnable work) {
    try {
      if (failure.get() == null) {
        work.run();
      }
    } catch (RuntimeException | Error e) {
      failure.compareAndSet(null, e);
    } finally {
      idleWorkers.release();
    }
  }

  private void awaitWorkers() {
    idleWorkers.acquireUninterruptibly(WORKERS);
    idleWorkers.release(WORKERS);
  }

  /** The batch looks again, under the mark's lock. */
  private void take(List<String> ids) {
    ids.forEach(id -> store.hooks().expectKey(marks, id, true));
    for (String id : ids) {
      Object mark = marks.get(id);
      if (mark != null) {
        takeLogout(id, mark);
        continue;
      }
      Incoming session = read(id);
      ImportBatch ready = session == null ? null : gather(session);
      if (ready != null) {
        ready.save(tally);
      }
    }
  }

  /**
   * Ends a session that the source has lost before its time. Once a visit here is on record, the
   * source has no say, and is not read.
   */
  private void takeLogout(String id, Object mark) {
    StoredSession stored = store.table().find(id);
    boolean isGone;
    try {
      isGone =
          stored != null
              && mark.equals(stored.accessedWallMillis())
              && source.apply(id) == null
              && !hasTimedOut(stored);
    } catch (HeapException e) {
      throw e;
    } catch (RuntimeException e) {
      tally.refuse(new Refusal(id, null, NestedExceptionUtils.getMostSpecificCause(e).toString()));
      return;
    }
    if (isGone) {
      store.delete(id);
    }
    tally.add(0, isGone ? 0 : 1, isGone ? 1 : 0);
  }

  /** Such a one may yet live here, by an access that was too soon to be recorded. */
  private static boolean hasTimedOut(StoredSession stored) {
    long timeout = stored.timeout().toMillis();
    return timeout > 0 && System.currentTimeMillis() - stored.accessedWallMillis() >= timeout;
  }

  /** Returns null if it has counted the session as gone or refused. */
  private @Nullable Incoming read(String id) {
    String attribute = null;
    try {
      Session session = source.apply(id);
      if (session == null || session.isExpired()) {
        tally.add(0, 0, 1);
        return null;
      }
      Times times = timesOf(session);
      List<String> keys = LoginIndex.keysOf(session);
      Map<String, Object> attributes = new LinkedHashMap<>();
      for (String name : session.getAttributeNames()) {
        attribute = name;
        Object value = session.getAttribute(name);
        if (value != null) {
          attributes.put(
              name, store.copier().withShareableCollections(value, store.hooks()::isShared));
        }
      }
      return new Incoming(id, times, attributes, keys);
    } catch (RuntimeException e) {
      tally.refuse(
          new Refusal(id, attribute, NestedExceptionUtils.getMostSpecificCause(e).toString()));
      return null;
    }
  }

  private Times timesOf(Session session) {
    long accessed = session.getLastAccessedTime().toEpochMilli();
    long idleMillis = Math.max(0, System.currentTimeMillis() - accessed);
    return new Times(
        session.getCreationTime().toEpochMilli(),
        accessed,
        store.clock().millis() - idleMillis,
        session.getMaxInactiveInterval());
  }

  /** Returns a batch that the caller must save, if there is one. */
  private @Nullable ImportBatch gather(Incoming session) {
    long deadline = session.times().blankSession(session.id()).deadlineMillis();
    long time = store.table().timetable().timeFor(deadline);
    synchronized (filling) {
      List<Incoming> sessions =
          filling
              .computeIfAbsent(time, same -> new ImportBatch(store, marks, time, new ArrayList<>()))
              .sessions();
      sessions.add(session);
      if (sessions.size() == BATCH_SIZE) {
        return filling.remove(time);
      }
      return filling.size() > MOST_FILLING
          ? filling.remove(filling.keySet().iterator().next())
          : null;
    }
  }
}
