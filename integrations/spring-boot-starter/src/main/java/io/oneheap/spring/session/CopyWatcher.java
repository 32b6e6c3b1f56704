package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks.Watcher;
import io.oneheap.spring.copy.Watch;
import io.oneheap.spring.session.Loan.Graph;
import io.oneheap.spring.stored.StoredSession;
import java.lang.ref.WeakReference;
import java.util.ConcurrentModificationException;
import org.jspecify.annotations.Nullable;

/** Hears of the application's writes to the objects of one copy, and keeps none of them alive. */
final class CopyWatcher implements Watcher {
  final Store store;
  final StoredSession session;
  final Origin origin;
  private volatile WeakReference<@Nullable Loan> loan = new WeakReference<>(null);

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
      graph.watch().leadingToChange().forEach(object -> store.hooks().watchWrites(object, watcher));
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
    if (!store.hooks().isShared(object)) {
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
