package io.oneheap.node.section;

import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Lists;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the strands that may be reading what an unsaved batch wrote. */
public final class Dependents {
  /** The strands that hold a lock, and in this section took one behind an unsaved batch. */
  private final Set<Strand> heirs = new LinkedHashSet<>();

  /** The strands that have begun a task, and may still read what its parents wrote. */
  private final Set<Strand> tasks = new LinkedHashSet<>();

  public void addHeir(Strand strand) {
    heirs.add(strand);
  }

  public void removeHeir(Strand strand) {
    if (!heirs.isEmpty()) {
      heirs.remove(strand);
    }
  }

  public void addTask(Strand strand) {
    tasks.add(strand);
  }

  public void removeTasks(Predicate<Strand> done) {
    tasks.removeIf(done);
  }

  /** Returns the strands that depend on a batch through a lock that they hold. */
  public List<Strand> heirsOf(Batch batch) {
    List<Strand> found = List.of();
    if (!heirs.isEmpty()) {
      for (Strand heir : heirs) {
        found = heir.dependencies.contains(batch) ? Lists.plus(found, heir) : found;
      }
    }
    return found;
  }

  /** Returns the strands whose reads show an unsaved batch. */
  public List<Strand> of(Batch batch) {
    List<Strand> all = orderedAfter(batch);
    List<Strand> shown = List.of();
    for (int i = 0; i < all.size(); i++) {
      Strand strand = all.get(i);
      if (!strand.isBehindLock() || strand.shownBatches().contains(batch)) {
        shown = Lists.plus(shown, strand);
      }
    }
    Strand author = batch.author instanceof Reads reads ? reads.heir : null;
    return author != null && author.inherited.takesAsides && !shown.contains(author)
        ? Lists.plus(shown, author)
        : shown;
  }

  /** Returns a batch's heirs, with the tasks that depend on it or whose parents do. */
  private List<Strand> orderedAfter(Batch batch) {
    List<Strand> byLock = heirsOf(batch);
    if (tasks.isEmpty()) {
      return byLock;
    }
    List<Strand> all = new ArrayList<>(byLock);
    for (Strand task : tasks) {
      if (!byLock.contains(task)
          && (task.dependencies.contains(batch)
              || task.parents.any(parent -> parent.dependencies.contains(batch)))) {
        all.add(task);
      }
    }
    return all;
  }
}
