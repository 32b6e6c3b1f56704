package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks.Releases;
import io.oneheap.HeapException;
import java.util.function.BiConsumer;

/** Has a request's copies share the fate of each batch that one of its threads publishes. */
final class ReleasedCopies implements Releases {
  private final Visits visits;

  /** Work on a copy may itself take and leave a lock. */
  @SuppressWarnings("ThreadLocalUsage") // One for each store.
  private final ThreadLocal<Boolean> busy = ThreadLocal.withInitial(() -> false);

  ReleasedCopies(Visits visits) {
    this.visits = visits;
  }

  @Override
  public void entering() {
    unlessBusy(
        () -> {
          visits.blocks().entering();
          visits.beginBlock();
        });
  }

  @Override
  public void publishing() {
    Visit visit = visits.current();
    if (visit != null) {
      visit.requireUnspoilt();
    }
    unlessBusy(
        () -> {
          visits.blocks().publishing(() -> forEachSession(ReleasedCopies::joinBatch));
          if (visit != null) {
            if (visit.isDispatching()) {
              visit.lostLogins().publishing();
            }
            visit.indexLogin();
          }
        });
  }

  @Override
  public boolean needsOtherLocks() {
    Visit visit = visits.workedFor();
    return !busy.get()
        && (visits.blocks().needOtherLocks() || (visit != null && visit.needsOtherLocks()));
  }

  private static void joinBatch(OneHeapSession session, CopyChanges own) {
    if (!session.writeCopiesEarly() && own.areIn(session.copies())) {
      throw new IllegalStateException(
          "A copied session attribute has changed during this block, and a request holds the"
              + " session. So the block's shared writes cannot be saved together with that change,"
              + " and both are dropped. Make both on the request's own thread, or take the"
              + " attribute out of oneheap.session.copied-attributes.");
    }
  }

  @Override
  public void failed(HeapException cause) {
    released(true);
    visits.blocks().failed();
    unlessBusy(
        () ->
            forEachSession(
                (session, own) -> {
                  if (own.areIn(session.copies())) {
                    session.dropChangedCopies(cause);
                  }
                }));
  }

  @Override
  public void left(boolean hadFailed) {
    if (hadFailed) {
      visits.blocks().failed();
    }
    visits.blocks().left();
    released(hadFailed);
  }

  private void released(boolean hasFailed) {
    visits.blockFollowers().released(hasFailed);
    Visit visit = visits.entered();
    if (visit != null) {
      visit.released(hasFailed);
    }
  }

  private void forEachSession(BiConsumer<OneHeapSession, CopyChanges> action) {
    CopyChanges own = visits.ownChanges();
    if (own != null) {
      own.visit().allSessions().forEach(it -> action.accept(it, own));
    }
  }

  private void unlessBusy(Runnable work) {
    if (!busy.get()) {
      busy.set(true);
      try {
        work.run();
      } finally {
        busy.set(false); // Removing it would cost a weak reference at each lock.
      }
    }
  }
}
