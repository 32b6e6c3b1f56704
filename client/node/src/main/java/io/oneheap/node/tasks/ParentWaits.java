package io.oneheap.node.tasks;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.state.Batch;
import io.oneheap.node.state.Edit;
import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Parents;
import io.oneheap.node.strand.SectionChecks;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.strand.Teller;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a task from the unsaved writes of a parent that it may have met by chance. It waits until
 * they are saved or dropped, or until its link is made sure.
 */
public final class ParentWaits {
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
}
