package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks.Participant;
import io.oneheap.UnshareableException;

/**
 * Watches a request's copies through one call of {@code heap.atomically} in a task that it has
 * started. The request's other threads may change them meanwhile. So a change is not undone in
 * silence, as by {@link AtomicCopies}, but refused.
 */
final class TaskCopies implements Participant {
  private final Visit visit;
  private final CopyChanges changes;

  TaskCopies(Visit visit, Visits visits) {
    this.visit = visit;
    changes = CopyChanges.fromNow(visit, visits);
  }

  /** The release does that. */
  @Override
  public void write() {}

  @Override
  public void undo() {
    UnshareableException refusal = null;
    for (Copies copies : visit.allSessions().map(OneHeapSession::copies).toList()) {
      if (changes.areIn(copies)) {
        visit.spoilDispatch();
        copies.dropChanged();
        refusal =
            new UnshareableException(
                "A body of heap.atomically threw in a request's task, where its change to a copied"
                    + " session attribute cannot be undone. The attribute's unsaved changes are"
                    + " dropped. Change it after that call, or make the call in"
                    + " OneHeapSessionRepository.withLock.");
      }
    }
    if (refusal != null) {
      visit.fail(refusal);
      throw refusal;
    }
  }
}
