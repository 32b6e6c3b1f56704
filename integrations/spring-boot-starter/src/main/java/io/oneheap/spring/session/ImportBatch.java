package io.oneheap.spring.session;

import static java.util.Objects.requireNonNull;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.LeaseExpiredException;
import io.oneheap.LockBusyException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.UnshareableException;
import io.oneheap.spring.session.ImportResult.Refusal;
import io.oneheap.spring.stored.SessionTable;
import io.oneheap.spring.stored.StoredSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;

/**
 * Saves sessions of another store in one batch, with their marks, their logins and a page of the
 * timetable. So an import that dies leaves each session whole or absent.
 *
 * @param marks has every id that has been imported
 * @param time when the timetable looks at all these sessions
 */
record ImportBatch(Store store, Map<String, Object> marks, long time, List<Incoming> sessions) {
  /** Requests take the same keys in other orders. The import gives way, so that none deadlocks. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A session that has been read from the source, and the keys of its login. */
  record Incoming(String id, Times times, Map<String, Object> attributes, List<String> keys) {}

  /**
   * When a session began and was last used.
   *
   * @param accessedMillis by the sessions' clock, unlike the wall times before it
   */
  record Times(long createdMillis, long accessedWallMillis, long accessedMillis, Duration timeout) {
    StoredSession blankSession(String id) {
      StoredSession stored = new StoredSession(id, createdMillis, accessedMillis, timeout);
      stored.setAccess(accessedMillis, accessedWallMillis);
      stored.useUpSlack(); // A repeated import must know of the first visit here.
      return stored;
    }
  }

  private record Outcome(List<StoredSession> added, List<Refusal> refusals) {}

  /**
   * Halves a batch that fails, so that a large session or a busy lock comes to stand alone. The
   * marks make it safe to try again, also after a try that may have been saved.
   */
  void save(ImportTally tally) {
    long giveUpNanos = System.nanoTime() + store.locks().limit().toNanos();
    while (true) {
      store.headroom().require(() -> true);
      try {
        Outcome outcome = Heap.connect().atomically(askForLocks(), PATIENCE, this::write);
        int added = outcome.added.size();
        outcome.refusals.forEach(tally::refuse);
        tally.add(added, sessions.size() - added - outcome.refusals.size(), 0);
        return;
      } catch (LockBusyException
          | BatchRefusedException
          | LeaseExpiredException
          | OutcomeUnknownException e) {
        int size = sessions.size();
        if (size > 1) {
          new ImportBatch(store, marks, time, sessions.subList(0, size / 2)).save(tally);
          new ImportBatch(store, marks, time, sessions.subList(size / 2, size)).save(tally);
          return;
        } else if (e instanceof BatchRefusedException) {
          tally.refuse(new Refusal(sessions.get(0).id, null, e.toString()));
          return;
        } else if (System.nanoTime() - giveUpNanos > 0) {
          throw e;
        }
      }
    }
  }

  /** All of them then come in one round trip. */
  private Set<Lock> askForLocks() {
    Set<Lock> locks = new LinkedHashSet<>();
    for (Incoming session : sessions) {
      store.hooks().expectKey(marks, session.id, true);
      locks.add(store.hooks().lockOfKey(marks, session.id));
      store.table().expectBeginningOf(session.id, session.keys, locks::add);
    }
    return locks;
  }

  private Outcome write() {
    Outcome outcome = new Outcome(new ArrayList<>(), new ArrayList<>());
    for (Incoming session : sessions) {
      if (!marks.containsKey(session.id)
          && (store.table().find(session.id) != null || add(session, outcome))) {
        marks.put(session.id, session.times.accessedWallMillis);
      }
    }
    store.table().timetable().fileTogether(time, outcome.added);
    return outcome;
  }

  /** Leaves out a whole session for one attribute, since it may be unsafe or useless without. */
  private boolean add(Incoming session, Outcome outcome) {
    SessionTable table = store.table();
    StoredSession stored = session.times.blankSession(session.id);
    table.place(stored);
    table.addUnfiled(stored);
    OneHeapSession view = requireNonNull(store.view(stored, null));
    for (Map.Entry<String, Object> attribute : session.attributes.entrySet()) {
      try {
        view.setAttribute(attribute.getKey(), attribute.getValue());
      } catch (UnshareableException e) {
        table.end(stored);
        outcome.refusals.add(new Refusal(session.id, attribute.getKey(), e.toString()));
        return false;
      }
    }
    outcome.added.add(stored);
    return true;
  }
}
