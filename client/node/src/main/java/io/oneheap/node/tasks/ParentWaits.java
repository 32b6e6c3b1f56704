package io.oneheap.node.tasks;

import static java.util.Objects.requireNonNull;

import io.oneheap.HeapException;
import io.oneheap.UnshareableException;
import io.oneheap.node.state.Batch;
import io.oneheap.node.state.Edit;
import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Parents;
import io.oneheap.node.strand.SectionChecks;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.strand.Teller;
import io.oneheap.node.strand.Tie;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a task from the unsaved writes of a parent that it may have met by chance. It waits until
 * they are saved or dropped, or until its {@link Tie} becomes sure.
 */
public final class ParentWaits {
  /** How long a task waits for a parent that is not seen to wait for anybody. */
  public static final int PATIENCE_SECONDS = 10;

  private final SectionChecks checks;

  public ParentWaits(SectionChecks checks) {
    this.checks = checks;
  }

  /** Returns whether the strand may read this slot now; if not, it is woken to ask again. */
  public static boolean mayRead(Strand task, Handle handle, int slot) {
    if (slot == Parents.NO_SLOT) {
      return true;
    }
    for (Strand parent : task.parents.unsure()) {
      Edit draft = parent.drafts.get(handle);
      if (draft != null && draft.changes(slot)) {
        return awaitDrafts(task, parent);
      }
      Teller.Publication written = requireNonNull(parent.drafts.teller).latestOf(handle);
      if (written != null && !isPast(task, written.unsettled())) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a snapshot that opened now would hold all that such parents have written. */
  public boolean maySnapshot(Strand task) {
    task.heard.awaited = null;
    for (Strand parent : task.parents.unsure()) {
      boolean isClear =
          parent.hasDrafts()
              ? awaitDrafts(task, parent)
              : isPast(task, parent.dependencies.newestUnsettled());
      if (!isClear) {
        return checks.finish(task, false);
      }
    }
    return true;
  }

  private static boolean awaitDrafts(Strand task, Strand parent) {
    Teller teller = requireNonNull(parent.drafts.teller);
    task.heard.awaited = teller;
    teller.wakeAtChange(task);
    return false;
  }

  private static boolean isPast(Strand task, @Nullable Batch unsettled) {
    if (unsettled == null || task.dependencies.contains(unsettled)) {
      return true;
    }
    unsettled.wakeWhenSettled(task.waiter);
    return false;
  }

  /** Ends a wait that has reached its limit. Returns what to throw. */
  public HeapException giveUp(Strand task) {
    task.heard.awaited = null;
    return checks.fail(task, ParentWaits::overdue);
  }

  private static HeapException overdue() {
    return new UnshareableException(
        "This thread needs the unsaved changes of a block that signalled it through a latch, a"
            + " future or another synchronizer. That block has not left its shared lock for "
            + PATIENCE_SECONDS
            + " s, and reading them would show part of a batch. Signal after leaving the lock, or"
            + " hand the work to an executor. This thread's unpublished changes are dropped.");
  }
}
