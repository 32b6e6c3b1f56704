package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks;
import io.oneheap.FrameworkHooks.Participant;
import io.oneheap.UnshareableException;
import io.oneheap.spring.stored.StoredSession;
import java.lang.invoke.VarHandle;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a write to a copy's object is saved. Thread-safe.
 *
 * <ul>
 *   <li>A thread of the request that has the object leaves that to the request.
 *   <li>Under a shared lock, the write joins the thread's next batch.
 *   <li>Under the monitor of one of the copy's objects, it is saved as the thread leaves that.
 *   <li>Any other is saved before the thread goes on.
 * </ul>
 */
final class CopyWrites {
  @SuppressWarnings("ThreadLocalUsage") // One for each store, and empty between blocks.
  private final ThreadLocal<Unsaved> unsaved = ThreadLocal.withInitial(Unsaved::new);

  private final FrameworkHooks hooks;
  private volatile boolean closed;

  /**
   * A thread's writes to one copy.
   *
   * @param loan is kept here until they are saved
   * @param isOwn whether the thread works for the request that has the copy
   */
  record Change(Barrier barrier, @Nullable Loan loan, boolean isOwn) {}

  /** What one thread has yet to save. */
  private static final class Unsaved {
    final Map<Barrier, Change> changes = new LinkedHashMap<>();

    /** Counts the writes that no request of this thread would undo. */
    long foreignWrites;

    /** The bodies of {@code atomically} that may yet throw. */
    int bodies;

    boolean awaitsMonitor;

    /** Packing runs the program's code, such as a {@code hashCode} that keeps its result. */
    boolean isSaving;

    List<Change> take() {
      List<Change> all = List.copyOf(changes.values());
      changes.clear();
      return all;
    }
  }

  CopyWrites(FrameworkHooks hooks) {
    this.hooks = hooks;
  }

  void close() {
    closed = true;
  }

  void written(Barrier barrier) {
    Unsaved mine = unsaved.get();
    if (mine.isSaving || closed) {
      return;
    }
    Store store = barrier.store;
    Loan loan = barrier.loan();
    Copies user = loan == null ? null : loan.user();
    Visit visit = store.visits().currentOrParent();
    boolean isOwn = user != null && visit != null && user.areOf(visit);
    if (user != null && isOwn) {
      user.noteChange(barrier.origin);
    }
    StoredSession session = barrier.cachedSession();
    if (session != null && store.locks().noteChange(session, barrier.origin.copy) && isOwn) {
      return;
    }
    VarHandle.fullFence(); // Either the request's last save sees the write, or this sees that save.
    isOwn = isOwn && user != null && user.willBeSaved();
    boolean inBlock = hooks.holdsSharedLock();
    if (isOwn && !inBlock) {
      return;
    }
    mine.changes.merge(
        barrier, new Change(barrier, loan, isOwn), (old, now) -> old.isOwn ? now : old);
    if (!isOwn) {
      mine.foreignWrites++;
      barrier.holdBack(store.locks().limit().toNanos());
    }
    if (!inBlock && !waitsForMonitor(mine, loan)) {
      save();
    }
  }

  private boolean waitsForMonitor(Unsaved mine, @Nullable Loan loan) {
    Object monitor =
        loan == null
            ? null
            : loan.graph.watch().objects().filter(Thread::holdsLock).findFirst().orElse(null);
    if (monitor != null && !mine.awaitsMonitor) {
      mine.awaitsMonitor = true;
      Runnable left =
          () -> {
            mine.awaitsMonitor = false;
            saveUnlessInBlock();
          };
      hooks.watches().afterMonitor(monitor, left);
    }
    return monitor != null;
  }

  private void saveUnlessInBlock() {
    if (!unsaved.get().changes.isEmpty() && !hooks.holdsSharedLock()) {
      save();
    }
  }

  /** Saves this thread's changes, but for those that its request will save. */
  void save() {
    save(false, () -> {});
  }

  /** Has this thread's changes, and what {@code others} writes, join the batch that is leaving. */
  void joinBatch(Runnable others) {
    save(true, others);
  }

  private void save(boolean inBatch, Runnable others) {
    Unsaved mine = unsaved.get();
    if (mine.isSaving) {
      return;
    } else if (mine.changes.isEmpty() || mine.bodies > 0) {
      others.run();
      return;
    }
    List<Change> changes = mine.take().stream().filter(it -> inBatch || !it.isOwn).toList();
    mine.isSaving = true;
    try {
      new CopySave(changes, inBatch).run(others);
    } finally {
      mine.isSaving = false;
      changes.forEach(change -> change.barrier.holdBack(0));
    }
  }

  /** The heap has dropped writes that this thread's changes may belong with. */
  void drop(RuntimeException cause) {
    Unsaved mine = unsaved.get();
    if (!mine.isSaving) {
      mine.take().stream().filter(it -> !it.isOwn).forEach(it -> CopySave.drop(it, cause));
    }
  }

  /** Keeps the changes of one body of {@code atomically} from being saved if that throws. */
  Participant joinAtomically() {
    Unsaved mine = unsaved.get();
    long before = mine.foreignWrites;
    mine.bodies++;
    return new Participant() {
      private boolean isOver;

      @Override
      public void write() {
        isOver = true;
        mine.bodies--;
      }

      @Override
      public void undo() {
        UnshareableException refusal = endInFailure();
        if (refusal != null) {
          throw refusal;
        }
      }

      @Override
      public void close() {
        endInFailure(); // Another participant's undo may have thrown first.
        saveUnlessInBlock();
      }

      private @Nullable UnshareableException endInFailure() {
        if (isOver) {
          return null;
        }
        write();
        if (mine.foreignWrites == before) {
          return null;
        }
        UnshareableException refusal =
            new UnshareableException(
                "A body of heap.atomically threw, and its change to a copied session attribute"
                    + " cannot be undone on this thread. The attribute's unsaved changes are"
                    + " dropped. Make the call in OneHeapSessionRepository.withLock.");
        drop(refusal);
        return refusal;
      }
    };
  }
}
