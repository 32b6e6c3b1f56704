package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks.Watcher;
import io.oneheap.spring.copy.Copier;
import io.oneheap.spring.copy.Watch;
import io.oneheap.spring.session.Loan.Graph;
import io.oneheap.spring.stored.StoredSession;
import java.lang.ref.WeakReference;
import java.util.ConcurrentModificationException;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** Hears of the application's writes to the objects of one copy, and keeps none of them alive. */
final class CopyWatcher implements Watcher {
  final Store store;
  final StoredSession session;
  final Origin origin;
  private final Watcher unpacked = new Unpacked();
  private volatile WeakReference<@Nullable Loan> loan = new WeakReference<>(null);

  /** What {@link Leftovers#recalls} was when a write last fetched the session's lock. */
  private volatile int recallsAtFetch = -1;

  private CopyWatcher(Store store, StoredSession session, Origin origin) {
    this.store = store;
    this.session = session;
    this.origin = origin;
  }

  /** Watches a loan's objects. Those that were packed together have one watcher. */
  @SuppressWarnings("ReferenceEquality")
  static void watch(Store store, StoredSession session, Graph graph) {
    Loan first = graph.loans().get(0);
    CopyWatcher known = first.origin.watcher;
    CopyWatcher watcher = known != null ? known : new CopyWatcher(store, session, first.origin);
    first.origin.watcher = watcher;
    if (!first.equals(watcher.loan()) || first.watched != graph) {
      watcher.loan = new WeakReference<>(first);
      first.watched = graph;
      Watcher forNew = known == null && first.isUnpacked ? watcher.unpacked : watcher;
      for (Object object : graph.watch().leadingToChange()) {
        if (!watcher.unpacked.equals(store.hooks().watcherOf(object))) {
          store.hooks().watchWrites(object, forNew);
        }
      }
    }
  }

  /** Stops watching the parts that have left a copy. */
  static void forgetRemoved(Store store, Watch before, Watch now) {
    before
        .changeable()
        .filter(object -> !now.hasChangeable(object))
        .forEach(object -> store.hooks().watchWrites(object, null));
  }

  @Nullable Loan loan() {
    return loan.get();
  }

  @Override
  public void writing(Object object, @Nullable Object stored) {
    writing(object, stored, false);
  }

  private void writing(Object object, @Nullable Object stored, boolean isUnpacked) {
    if (!store.hooks().isShared(object)) {
      if (wouldBeLost(object, isUnpacked)) {
        throw new ConcurrentModificationException(
            ("This %s is part of a copied session attribute, which another request has changed"
                    + " since. Get the attribute again, and change it in"
                    + " OneHeapSessionRepository.withLock.")
                .formatted(object.getClass().getTypeName()));
      }
      store.visits().blocks().writing(this, object);
      Loan now = loan();
      if (stored != null && now != null) {
        new NewParts(now.graph).watchFrom(stored);
      }
    }
  }

  @Override
  public void handing(Object object) {
    if (!store.hooks().isShared(object)) {
      store.visits().blocks().handing(this, object);
    }
  }

  /**
   * Tells whether no save could take or refuse a write. An object that the program made may be its
   * own too, such as a product in a catalog. So that counts only in a task of a request that had
   * it.
   */
  private boolean wouldBeLost(Object object, boolean isUnpacked) {
    Visit visit = store.visits().workedFor();
    Copies copies = visit == null ? null : visit.copiesOf(session);
    boolean wasLent = copies != null && copies.has(loan());
    return ((visit != null && wasLent) ? !visit.isOpen() : isUnpacked)
        && !Copier.isSecuritys(
            object) // A task may change its inherited context, to run as another.
        && !store.visits().blocks().isInBlock()
        && !store.hooks().situation().isInMoment()
        && store.hooks().isServed()
        && store.hooks().ownReads(this::isOutdated);
  }

  /**
   * The first write since the session's lock has left fetches that. Another node then has to recall
   * it, and so gets the change.
   */
  private boolean isOutdated() {
    Leftovers left = store.locks().local(session).left;
    int recalls = left.recalls.get();
    boolean fetches =
        recalls != recallsAtFetch && store.hooks().situation().locks() == 0; // A release saves.
    if ((!fetches || store.locks().isHeldByDispatchHere(session)) && origin.isCurrent()) {
      return false;
    } else if (!fetches) {
      return store.locks().ifFree(session, this::hasNewerVersion);
    }
    store.lateChanges().expect(store, session, left);
    Lock lock = store.locks().of(session);
    if (SessionLocks.isTakenWithin(BlockCopies.PATIENCE, lock)) {
      try {
        if (hasNewerVersion()) {
          return true;
        }
      } finally {
        lock.unlock();
      }
    }
    recallsAtFetch =
        recalls; // Also after a wait in vain, since the holder may wait for this thread.
    return false;
  }

  /** Needs the lock, since this node may be saving these very objects. */
  private boolean hasNewerVersion() {
    OneHeapSession view = origin.isCurrent() ? null : store.view(session, null);
    return view != null && view.copies().isInSession(origin);
  }

  /** Watches the objects that the node has made from the stored copy. */
  private final class Unpacked implements Watcher {
    @Override
    public void writing(Object object, @Nullable Object stored) {
      CopyWatcher.this.writing(object, stored, true);
    }

    @Override
    public void handing(Object object) {
      CopyWatcher.this.handing(object);
    }
  }

  /** Watches what has been put in a copy, until the next save tells what the copy really has. */
  private final class NewParts implements Watcher {
    private final WeakReference<Graph> since;

    NewParts(Graph graph) {
      since = new WeakReference<>(graph);
    }

    void watchFrom(Object start) {
      try {
        store.copier().reaches(start, this::isKnown, this::watch);
      } catch (ConcurrentModificationException | IndexOutOfBoundsException changingNow) {
        // The program's write must not fail for that. The next save finds the other parts.
      }
    }

    private boolean isKnown(Object part) {
      Watcher watcher = store.hooks().watcherOf(part);
      return store.hooks().isShared(part)
          || (watcher instanceof NewParts parts ? parts.isInForce() : watcher != null);
    }

    /** Returns false, for the search to go on. */
    private boolean watch(Object part) {
      if (store.copier().copiesChangeable(part)) {
        store.hooks().watchWrites(part, this);
      }
      return false;
    }

    private boolean isInForce() {
      Loan now = loan();
      return now != null && since.refersTo(now.graph);
    }

    @Override
    public void writing(Object object, @Nullable Object stored) {
      if (isInForce()) {
        CopyWatcher.this.writing(object, stored);
      }
    }

    @Override
    public void handing(Object object) {
      if (isInForce()) {
        CopyWatcher.this.handing(object);
      }
    }
  }
}
