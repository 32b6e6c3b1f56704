package io.oneheap.spring.session;

import io.oneheap.spring.session.CopyWrites.Change;
import io.oneheap.spring.session.SessionLocks.Turn;
import io.oneheap.spring.stored.StoredCopy;
import io.oneheap.spring.stored.StoredSession;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Saves one thread's {@link Change changes} in one batch, or drops them and throws. It gets every
 * session and checks every copy before it writes any, since leaving a session publishes.
 */
final class CopySave {
  private final List<Change> changes;

  /** Whether the thread has shared writes, which must not be saved without these. */
  private final boolean inBatch;

  private final Deque<Turn> turns = new ArrayDeque<>();
  private final List<Runnable> writes = new ArrayList<>();

  CopySave(List<Change> changes, boolean inBatch) {
    this.changes = changes;
    this.inBatch = inBatch;
  }

  /** Runs {@code others} last. Its failure is its request's, and leaves this batch whole. */
  void run(Runnable others) {
    try {
      try {
        bySession().forEach(this::prepare);
        writes.forEach(Runnable::run);
        runOthers(others);
      } finally {
        endTurns();
      }
    } catch (RuntimeException e) {
      changes.forEach(change -> drop(change, e));
      throw e;
    } finally {
      turns.forEach(Turn::close);
    }
  }

  private void runOthers(Runnable others) {
    try {
      others.run();
    } catch (RuntimeException e) {
      if (writes.isEmpty()) {
        throw e;
      }
    }
  }

  private Map<StoredSession, List<Change>> bySession() {
    Map<StoredSession, List<Change>> groups = new LinkedHashMap<>();
    for (Change change : changes) {
      StoredSession session = change.barrier().session();
      if (session == null) {
        change.barrier().lift();
      } else if (!change.isOwn() || change.loan() == null || change.loan().needsSaving()) {
        groups.computeIfAbsent(session, any -> new ArrayList<>()).add(change);
      }
    }
    return groups;
  }

  private void prepare(StoredSession session, List<Change> group) {
    Store store = group.get(0).barrier().store;
    List<StoredCopy> stored = group.stream().map(it -> it.barrier().origin.copy).toList();
    Turn turn =
        store
            .locks()
            .awaitTurn(
                session,
                stored,
                dispatch -> !inBatch && group.stream().allMatch(it -> isSavedBy(dispatch, it)));
    if (turn == null) {
      return;
    }
    turns.push(turn);
    OneHeapSession view = store.view(session, null);
    if (view == null) {
      return;
    }
    for (Change change : group) {
      Loan loan = change.loan();
      Copies user = loan == null ? null : loan.user();
      Copies copies = user != null ? user : view.copies();
      writes.add(copies.prepareWrite(change.barrier(), loan, turn.isBorrowed()));
    }
  }

  /** A request that waits for this thread would otherwise wait for a save at each write. */
  private static boolean isSavedBy(Dispatch dispatch, Change change) {
    Loan loan = change.loan();
    Copies user = loan == null ? null : loan.user();
    return user != null && user.willBeSavedBy(dispatch.thread) && !change.barrier().origin.dropped;
  }

  private void endTurns() {
    RuntimeException first = null;
    for (Turn turn : turns) {
      try {
        turn.unlock();
      } catch (RuntimeException e) {
        first = first != null ? first : e;
      }
    }
    if (first != null) {
      throw first;
    }
  }

  /** The request that has the objects fails too, since its own changes go with them. */
  static void drop(Change change, RuntimeException cause) {
    change.barrier().origin.dropped = true;
    change.barrier().holdBack(0);
    Loan loan = change.loan();
    Copies user = loan == null ? null : loan.user();
    if (loan != null && user != null) {
      user.fail(loan, cause);
    }
  }
}
