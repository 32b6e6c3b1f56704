package io.oneheap.spring.session;

import io.oneheap.spring.copy.Watch;
import io.oneheap.spring.session.Loan.Graph;
import java.util.ConcurrentModificationException;
import org.jspecify.annotations.Nullable;

/**
 * Says that a block in a request's task is using a copy. Until it ends, only that block's batch may
 * save a change to the copy, whichever thread made it. See {@link BlockCopies}.
 */
final class Claim {
  final Thread thread = Thread.currentThread();
  final CopyWatcher watcher;
  final Loan loan;
  private final Graph saved;

  /** How the objects were at first. Null if they were as saved. */
  private final @Nullable Watch atFirst;

  /** Set once the change is in a batch, which may yet fail. Only its thread uses it. */
  boolean isWritten;

  /** A change cannot be saved, since a block's change may be mixed with it. */
  static final class Clash extends ConcurrentModificationException {
    private static final long serialVersionUID = 1;

    Clash() {
      super(
          "This copied session attribute has changed during a task's block that is unfinished or"
              + " has failed, and a copy is saved only whole. Wait for the task, or have it make"
              + " its change in OneHeapSessionRepository.withLock.");
    }
  }

  Claim(CopyWatcher watcher, Loan loan) {
    this.watcher = watcher;
    this.loan = loan;
    saved = loan.graph;
    atFirst = loan.hasChanged() ? look() : null;
  }

  private @Nullable Watch look() {
    try {
      return watcher.store.copier().watch(saved.watch().root(), watcher.store.hooks()::isShared);
    } catch (ConcurrentModificationException | IndexOutOfBoundsException changingNow) {
      return null; // Then each unsaved change counts.
    }
  }

  boolean isOthers() {
    return !thread.equals(Thread.currentThread());
  }

  /** Returns whether the copy has changed since this claim began, and is not yet saved. */
  boolean hasUnsaved() {
    return equals(watcher.origin.claim.get())
        && loan.hasChanged()
        && (atFirst == null || atFirst.hasChanged());
  }

  /** The same, counting a change that has been written for a batch. */
  boolean hasChanged() {
    return hasUnsaved() || isWritten;
  }

  void end() {
    watcher.origin.claim.compareAndSet(this, null);
  }

  /** Keeps the objects from ever being saved. A request that has them then fails. */
  void drop() {
    for (Loan each : saved.loans()) {
      each.origin.dropWithBlock();
      each.graph = saved;
    }
  }
}
