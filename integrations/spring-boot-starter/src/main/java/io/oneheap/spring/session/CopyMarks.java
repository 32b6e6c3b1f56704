package io.oneheap.spring.session;

import io.oneheap.spring.session.Loan.State;
import io.oneheap.spring.stored.StoredSession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Puts the objects of a request's {@link Copies} back as they were. */
record CopyMarks(Store store, StoredSession session, List<Loan> loans, Map<Loan, State> asLent) {
  /**
   * Returns what puts every object back as it is now, and tells whether it could. Call it when none
   * has changed.
   */
  BooleanSupplier mark() {
    Map<Loan, State> before = new HashMap<>();
    loans.forEach(loan -> before.put(loan, loan.state()));
    Set<Loan> lentBefore = Set.copyOf(asLent.keySet());
    return () -> restore(before, lentBefore);
  }

  /** Does the same for a session that was opened after the mark. */
  boolean restoreAsLent() {
    return restore(Map.of(), Set.of());
  }

  private boolean restore(Map<Loan, State> before, Set<Loan> lentBefore) {
    // Since the mark, an attribute may have been removed, also one that was first read then.
    Stream<Loan> lentSince = asLent.keySet().stream().filter(loan -> !lentBefore.contains(loan));
    Stream.concat(before.keySet().stream(), lentSince)
        .filter(loan -> !loans.contains(loan) && !loan.origin.dropped)
        .forEach(loans::add);
    boolean restored = true;
    for (Loan loan : List.copyOf(loans)) {
      State state = before.getOrDefault(loan, asLent.get(loan));
      if (state == null) {
        loan.origin.dropped = true;
        loans.remove(loan);
      } else {
        loan.graph = state.graph();
        loan.origin.version = state.version();
        restored &= state.graph().watch().restore();
        CopyWatcher.watch(store, session, state.graph());
      }
    }
    return restored;
  }
}
