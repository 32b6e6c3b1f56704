package io.oneheap.spring.session;

import io.oneheap.spring.copy.Watch;
import io.oneheap.spring.session.Loan.Graph;
import io.oneheap.spring.stored.StoredSession;
import java.lang.ref.WeakReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hears of the application's writes to the objects of one copy, and keeps none of them alive. */
final class CopyWatcher implements Consumer<Object> {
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
      graph.watch().changeable().forEach(object -> store.hooks().watchWrites(object, watcher));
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
  public void accept(Object object) {
    store.visits().blocks().writing(this, object);
  }
}
