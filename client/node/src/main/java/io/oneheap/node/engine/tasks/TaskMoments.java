package io.oneheap.node.engine.tasks;

import io.oneheap.node.engine.moments.Moments;
import io.oneheap.node.section.Dependents;
import io.oneheap.node.section.Moment;
import io.oneheap.node.section.ReadView;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.Strand;
import org.jspecify.annotations.Nullable;

/**
 * Fits a task's moments to the thread that handed it over. A fork reads that thread's moment. In
 * any moment, a task goes on seeing its parents' changes once they are saved.
 */
public final class TaskMoments {
  private final SectionChecks checks;
  private final Moments moments;
  private final Dependents dependents;
  private final DraftWaits draftWaits;

  public TaskMoments(
      SectionChecks checks, Moments moments, Dependents dependents, DraftWaits draftWaits) {
    this.checks = checks;
    this.moments = moments;
    this.dependents = dependents;
    this.draftWaits = draftWaits;
  }

  /** Fixes the strand's moment for its forks to read. Null means that it has to wait. */
  public @Nullable Moment share(Strand strand) {
    if (!checks.finish(strand, checks.mayGoOn(strand) && draftWaits.mayPin(strand))) {
      return null;
    }
    moments.prepare(strand, 0);
    return moments.pin(strand).origin;
  }

  /** Begins a task. Returns whether it has joined {@code shared}, which may be over. */
  public boolean begin(Strand task, @Nullable Moment shared) {
    dependents.addTask(task);
    ReadView view = task.readView();
    // Its parents' unsaved batches will lie over its moments, which must have the saved ones.
    task.parents.strands().forEach(parent -> view.raiseFloor(parent.dependencies.stamp()));
    if (!view.isInMoment()) {
      task.restartMoment();
    }
    if (shared == null || !shared.strand.readView().forks.stillShare(shared)) {
      return false;
    } else if (view.keepsItsMoment() || view.forks.reads(shared)) {
      return false; // The thread runs a part of its own work.
    }
    view.join(shared);
    moments.pin(task).origin = shared;
    if (!shared.strand.equals(task)) {
      task.inherited.copy(shared.strand.inherited);
    }
    return true;
  }

  public void tick() {
    dependents.removeTasks(task -> !task.isTask() && forgets(task));
  }

  private static boolean forgets(Strand task) {
    boolean needless = !task.readView().isInMoment();
    if (needless) {
      task.inherited.clear();
    }
    return needless;
  }
}
