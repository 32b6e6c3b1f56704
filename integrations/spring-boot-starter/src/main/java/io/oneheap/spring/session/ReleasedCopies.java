package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks.Releases;
import io.oneheap.HeapException;
import java.util.function.BiConsumer;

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
    forEachSession(ReleasedCopies::joinBatch);
  }

  private static void joinBatch(OneHeapSession session, CopyChanges own) {
    if (!session.writeCopiesEarly() && own.areIn(session.copies())) {
      throw new IllegalStateException(
          "A copied session attribute has changed during this task, and a request holds the"
              + " session. So the task's shared writes cannot be saved together with that change,"
              + " and both are dropped. Make both on the request's own thread, or take the"
              + " attribute out of oneheap.session.copied-attributes.");
    }
  }

  @Override
  public void failed(HeapException cause) {
    forEachSession(
        (session, own) -> {
          if (own.areIn(session.copies())) {
            session.dropChangedCopies(cause);
          }
        });
  }

  private void forEachSession(BiConsumer<OneHeapSession, CopyChanges> action) {
    CopyChanges own = visits.ownChanges();
    if (own != null && !writing.get()) {
      writing.set(true);
      try {
        own.visit().allSessions().forEach(session -> action.accept(session, own));
      } finally {
        writing.remove();
      }
    }
  }
}
