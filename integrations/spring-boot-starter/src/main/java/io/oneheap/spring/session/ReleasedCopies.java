package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks.Releases;
import io.oneheap.HeapException;
import java.util.function.Consumer;

/** Has the copies that a thread or its request has changed share the fate of its batches. */
final class ReleasedCopies implements Releases {
  private final Visits visits;
  private final CopyWrites copyWrites;

  /** Writing a copy may itself leave a lock. */
  @SuppressWarnings("ThreadLocalUsage") // One for each store.
  private final ThreadLocal<Boolean> writing = ThreadLocal.withInitial(() -> false);

  ReleasedCopies(Visits visits, CopyWrites copyWrites) {
    this.visits = visits;
    this.copyWrites = copyWrites;
  }

  @Override
  public void publishing() {
    copyWrites.joinBatch(() -> forEachSession(OneHeapSession::writeCopiesEarly));
  }

  @Override
  public void leaving() {
    copyWrites.save();
  }

  @Override
  public void failed(HeapException cause) {
    copyWrites.drop(cause);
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
