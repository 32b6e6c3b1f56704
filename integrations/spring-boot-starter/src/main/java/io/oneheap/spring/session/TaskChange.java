package io.oneheap.spring.session;

import java.lang.invoke.VarHandle;
import java.util.ConcurrentModificationException;

/**
 * One write to a copy, or one call that is handed a part of it, by a request's task. The request
 * may take its last look at the copy meanwhile. So the task runs this afterwards, which then saves
 * the change or throws. Only that task uses it.
 */
final class TaskChange implements Runnable {
  private final CopyWatcher watcher;
  private final Visit visit;
  private final Loan loan;

  TaskChange(CopyWatcher watcher, Visit visit, Loan loan) {
    this.watcher = watcher;
    this.visit = visit;
    this.loan = loan;
    loan.changesUnderWay.incrementAndGet();
  }

  @Override
  public void run() {
    try {
      // The request says that it ends, and then looks. So it sees the change, or this sees that.
      VarHandle.fullFence();
      if (!visit.admitsChanges()) {
        visit.allSessions().filter(this::isOfCopy).findFirst().ifPresent(this::saveLate);
      }
    } finally {
      loan.changesUnderWay.decrementAndGet();
    }
  }

  private boolean isOfCopy(OneHeapSession session) {
    return session.stored().equals(watcher.session);
  }

  private void saveLate(OneHeapSession session) {
    Copies copies = session.copies();
    Visits visits = watcher.store.visits();
    if (visits.blockFollowers().hasBlockWritten(visits.current())) {
      return; // The block's batch saves the change, or is refused.
    }
    boolean isInBlock = visits.blocks().isInBlock();
    BlockCopies.holdsWithin(
        BlockCopies.PATIENCE, () -> !visit.mayYetSave() || isSeenTo(copies, isInBlock));
    if (isSeenTo(copies, isInBlock) || !watcher.isInSession()) {
      return;
    }
    try {
      if (isInBlock) {
        throw refusal("in a block, which must not be saved in part");
      } else if (loan.origin.dropped || visit.hasFailed()) {
        throw refusal("and a save has failed");
      }
      copies.letBlocksFinish();
      session.locked(
          () -> {
            session.writeCopiesAsTheyAre();
            return true;
          });
    } catch (RuntimeException e) {
      copies.dropChanged();
      throw e;
    }
  }

  /** Returns whether this task has left nothing to save, or the request is sure to save it. */
  private boolean isSeenTo(Copies copies, boolean isInBlock) {
    Claim claim = watcher.origin.claim.get();
    if (isInBlock && claim != null && !claim.isOthers()) {
      return copies.awaitBlocks() || !claim.hasUnsaved();
    }
    // A save that is under way may have packed another state than the one that this compares with.
    return !copies.areBeingSaved() && !loan.hasChanged();
  }

  private ConcurrentModificationException refusal(String reason) {
    return new ConcurrentModificationException(
        ("A task was changing this %s, a copied session attribute, as its request ended, %s. So the"
                + " change is dropped. Have the request wait for the task, or make the change in"
                + " OneHeapSessionRepository.withLock.")
            .formatted(loan.value.getClass().getTypeName(), reason));
  }
}
