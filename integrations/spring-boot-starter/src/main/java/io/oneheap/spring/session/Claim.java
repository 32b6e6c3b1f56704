package io.oneheap.spring.session;

import io.oneheap.spring.session.Loan.Graph;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says that a block has changed a copy without the session's lock. Only that block's batch may save
 * the change. See {@link BlockCopies}.
 */
final class Claim {
  final Thread thread = Thread.currentThread();
  final CopyWatcher watcher;

  /** Null if the node has let the attribute's object go. */
  final @Nullable Loan loan;

  private final @Nullable Graph before;
  private final Set<Object> written =
      Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));

  /** Whether the copy also has an unsaved change that is not the block's. */
  volatile boolean isMixed;

  /** A change cannot be saved, since a block's change is mixed with it. */
  static final class Clash extends ConcurrentModificationException {
    private static final long serialVersionUID = 1;

    Clash() {
      super(
          "Another thread has changed this copied session attribute in a block that is unfinished"
              + " or has failed, and a copy is saved only whole. Get the attribute again, and make"
              + " each change in OneHeapSessionRepository.withLock.");
    }
  }

  Claim(CopyWatcher watcher) {
    this.watcher = watcher;
    loan = watcher.loan();
    before = loan == null ? null : loan.graph;
    isMixed = loan != null && loan.differs();
  }

  void add(Object object) {
    written.add(object);
  }

  boolean isOpen() {
    return equals(watcher.origin.claim.get());
  }

  boolean hasUnsaved() {
    return isOpen() && (loan == null || loan.differs());
  }

  /** Returns whether the block has made all of the unsaved changes. */
  boolean covers(Graph graph) {
    return !isMixed && !graph.watch().hasChangedBeside(written::contains);
  }

  void end() {
    watcher.origin.claim.compareAndSet(this, null);
  }

  /** Keeps the objects from ever being saved. A request that has them then fails. */
  void drop() {
    watcher.origin.dropWithBlock();
    if (before != null) {
      for (Loan each : before.loans()) {
        each.origin.dropWithBlock();
        each.graph = before;
      }
    }
  }
}
