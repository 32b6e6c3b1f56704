package io.oneheap.spring.session;

import io.oneheap.spring.stored.StoredCopy;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one session's copies that finished requests have left on this node. A program may
 * have kept one, and may still change it. Thread-safe.
 */
final class Leftovers {
  private final List<Loan> loans = new CopyOnWriteArrayList<>();

  /** Counts the bodies of {@code atomically} under way, whose changes may yet be refused. */
  final AtomicInteger bodies = new AtomicInteger();

  /** Counts the times that the node has looked at them because the session's lock was leaving. */
  final AtomicInteger recalls = new AtomicInteger();

  List<Loan> all() {
    return loans;
  }

  /** Keeps one object for each copy. */
  synchronized void add(Loan loan) {
    if (loan.isGood() && find(loan.origin.copy) == null) {
      loans.add(loan);
    }
  }

  /** Returns the object of this copy, if it is up to date and no other thread's block has it. */
  @Nullable Loan find(StoredCopy copy) {
    for (Loan loan : loans) {
      if (loan.origin.copy.equals(copy) && loan.othersClaim() == null) {
        if (loan.isGood() && loans.containsAll(loan.graph.loans())) {
          return loan;
        }
        discard(loan);
      }
    }
    return null;
  }

  /** Forgets the objects that are outdated, or whose copies have left the session. */
  void tidy(Predicate<StoredCopy> isInSession) {
    for (Loan loan : loans) {
      if (!loan.isGood() || !isInSession.test(loan.origin.copy)) {
        discard(loan);
      }
    }
  }

  private void discard(Loan loan) {
    if (loans.remove(loan)
        && !loan.origin.dropped
        && !loan.origin.isCurrent()
        && loan.hasChanged()) {
      LogFactory.getLog(Leftovers.class)
          .error(
              "A change to a %s is lost. It was made to a copied session attribute after its request, and another request has changed that too. Use OneHeapSessionRepository.withLock."
                  .formatted(loan.value.getClass().getTypeName()));
    }
  }

  boolean canChange() {
    return loans.stream().anyMatch(Loan::isProgramsToChange);
  }

  /** Reads no copy, so it sends nothing. */
  boolean haveChanged() {
    return loans.stream()
            .anyMatch(it -> it.isProgramsToChange() && it.othersClaim() == null && it.hasChanged())
        && bodies.get() == 0;
  }
}
