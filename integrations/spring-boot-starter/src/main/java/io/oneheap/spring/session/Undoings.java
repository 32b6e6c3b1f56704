package io.oneheap.spring.session;

import java.util.ArrayDeque;
import java.util.Deque;

/** What a request's dispatcher puts back with an atomic body. Other threads' calls do nothing. */
final class Undoings {
  private final Visit visit;
  private final Deque<Runnable> undoings = new ArrayDeque<>(0);

  Undoings(Visit visit) {
    this.visit = visit;
  }

  /** Runs {@code undoing} if a body of {@code atomically} that the dispatcher is now in throws. */
  void add(Runnable undoing) {
    if (visit.isDispatching()) {
      undoings.push(undoing);
    }
  }

  /** Returns what runs all that this thread gives to {@link #add} from now on. */
  Runnable mark() {
    if (!visit.isDispatching()) {
      return () -> {};
    }
    int earlier = undoings.size();
    return () -> {
      while (undoings.size() > earlier) {
        undoings.pop().run();
      }
    };
  }
}
