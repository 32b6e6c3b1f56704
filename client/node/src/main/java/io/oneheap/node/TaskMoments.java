package io.oneheap.node;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fits a task's moments to the thread that handed it over. A fork reads that thread's moment. In
 * any moment, a task goes on seeing its parents' changes once they are saved.
 */
final class TaskMoments {
  private final Incarnation node;

  /** The strands that have begun a task, until a tick finds that they have no more use for this. */
  private final Set<Strand> tasks = new LinkedHashSet<>();

  TaskMoments(Incarnation node) {
    this.node = node;
  }

  /** Fixes the strand's moment for its forks to read. Null means that it has to wait. */
  @Nullable Moment share(Strand strand) {
    if (!node.sections.finish(strand, node.sections.mayGoOn(strand))) {
      return null;
    }
    node.moments.prepare(strand);
    return node.moments.pin(strand).origin;
  }

  /** Begins a task. Returns whether it is now in {@code shared}, which may be over. */
  boolean begin(Strand task, @Nullable Moment shared) {
    tasks.add(task);
    Viewpoint view = task.viewpoint();
    if (view.isInMoment()) {
      return false; // The thread is helping out while it waits, and keeps its own moment.
    }
    Moments.restart(task);
    if (shared == null || !shared.strand.viewpoint().isIn(shared)) {
      return false;
    }
    view.join(shared.strand.viewpoint(), shared.stamp);
    node.moments.pin(task).origin = shared;
    task.inherited.copy(shared.strand.inherited);
    return true;
  }

  /** Returns a batch's dependents, with the tasks that depend on it or whose parents do. */
  List<Strand> with(List<Strand> dependents, Batch batch) {
    if (tasks.isEmpty()) {
      return dependents;
    }
    List<Strand> all = new ArrayList<>(dependents);
    for (Strand task : tasks) {
      if (!dependents.contains(task)
          && (task.dependencies.contains(batch)
              || task.parents.any(parent -> parent.dependencies.contains(batch)))) {
        all.add(task);
      }
    }
    return all;
  }

  void tick() {
    tasks.removeIf(task -> !task.isTask() && forgets(task));
  }

  private static boolean forgets(Strand task) {
    boolean needless = !task.viewpoint().isInMoment();
    if (needless) {
      task.inherited.clear();
    }
    return needless;
  }
}
