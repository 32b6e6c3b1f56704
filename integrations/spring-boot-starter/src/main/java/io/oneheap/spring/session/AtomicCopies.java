package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks.Participant;
import io.oneheap.UnshareableException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Has a request's copies take part in one call of {@code heap.atomically}. */
final class AtomicCopies implements Participant {
  private final Visit visit;
  private final Map<Copies, BooleanSupplier> marks = new HashMap<>();

  /** Writes the earlier changes, which must stay if the body throws. */
  AtomicCopies(Visit visit) {
    this.visit = visit;
    visit.allSessions().forEach(OneHeapSession::writeCopiesAsTheyAre);
    copies().forEach(each -> marks.put(each, each.marks().mark()));
  }

  /** Without the session's lock it writes nothing: a request takes that before any other. */
  @Override
  public void write() {
    visit
        .allSessions()
        .filter(session -> session.store().locks().isHeld(session.stored()))
        .forEach(OneHeapSession::writeCopiesAsTheyAre);
  }

  @Override
  public void undo() {
    RuntimeException failure = null;
    try {
      if (copies().stream()
          .allMatch(each -> marks.getOrDefault(each, each.marks()::restoreAsLent).getAsBoolean())) {
        return;
      }
    } catch (RuntimeException e) {
      failure = e;
    }
    copies().forEach(Copies::dropAll);
    UnshareableException refusal =
        new UnshareableException(
            "A body of heap.atomically threw, and its change to a copied session attribute cannot"
                + " be undone. Change the attribute after that call.");
    refusal.initCause(failure);
    visit.fail(refusal);
  }

  private List<Copies> copies() {
    return visit.allSessions().map(OneHeapSession::copies).distinct().toList();
  }
}
