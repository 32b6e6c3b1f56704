package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks.Releases;
import io.oneheap.HeapException;
import java.util.function.Consumer;

/** Has a request's copies share the fate of each batch that one of its threads publishes. */
final class ReleasedCopies implements Releases {
  private final Visits visits;

  /** Writing a copy may itself leave a lock. */
  @SuppressWarnings("ThreadLocalUsage") // One for each store.
  private final ThreadLocal<Boolean> writing = ThreadLocal.withInitial(() -> false);

  ReleasedCopies(Visits visits) {
    this.visits = visits;
  }

  @Override
  public void publishing() {
    Visit visit = visits.current();
    if (visit != null) {
      visit.requireUnspoilt();
    }
    forEachSession(OneHeapSession::writeCopiesEarly);
  }

  @Override
  public void failed(HeapException cause) {
    forEachSession(session -> session.dropChangedCopies(cause));
  }

  private void forEachSession(Consumer<OneHeapSession> action) {
    Visit visit = visits.currentOrParent();
    if (visit != null && !writing.get()) {
      writing.set(true);
      try {
        visit.allSessions().forEach(action);
      } finally {
        writing.remove();
      }
    }
  }
}
