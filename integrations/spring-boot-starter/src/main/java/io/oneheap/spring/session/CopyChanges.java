package io.oneheap.spring.session;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The unsaved changes to a request's copies that this thread may have made since some moment, such
 * as a block's start. A library can make one unseen, so each later change counts, unless only other
 * threads have been seen to use the copies.
 */
record CopyChanges(Visit visit, Predicate<Copies> test) {
  /**
   * @param uses that count of {@link Copies#uses} which can explain no later change
   */
  private record Start(BooleanSupplier changed, long uses) {}

  static CopyChanges fromNow(Visit visit, Visits visits) {
    // A dispatch may be between a use that was seen and its change.
    boolean isDispatched = visit.hasDispatcher();
    long ownUses = visits.ownUses();
    Map<Copies, Start> starts = new HashMap<>();
    visit
        .allSessions()
        .map(OneHeapSession::copies)
        .forEach(
            it -> starts.put(it, new Start(it.changedFromNow(), isDispatched ? 0 : it.uses())));
    return new CopyChanges(
        visit,
        copies -> {
          Start start = starts.getOrDefault(copies, new Start(copies::haveChanged, 0));
          return start.changed.getAsBoolean()
              && (visits.ownUses() != ownUses || (copies.uses() == start.uses && !copies.clash()));
        });
  }

  static CopyChanges all(Visit visit) {
    return new CopyChanges(visit, Copies::haveChanged);
  }

  boolean areIn(Copies copies) {
    return test.test(copies);
  }
}
