package io.oneheap.node.engine.tasks;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.UnshareableException;
import io.oneheap.node.engine.locks.DeadlockClock;
import io.oneheap.node.section.Parent;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.Strand;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Keeps a task from publishing ahead of the drafts that it has read. It waits for them, but not for
 * long, because the thread that wrote them may be waiting for the task.
 */
public final class TaskOrder {
  private static final int PATIENCE_SECONDS = 2;
  private static final long PATIENCE_TICKS = PATIENCE_SECONDS * DeadlockClock.TICKS_PER_SECOND;

  private final Set<Strand> waiting = new LinkedHashSet<>();
  private final SectionChecks checks;
  private final DeadlockClock clock;

  public TaskOrder(SectionChecks checks, DeadlockClock clock) {
    this.clock = clock;
    this.checks = checks;
  }

  /** Returns whether the strand may publish now; if not, it is woken to ask again. */
  public boolean mayPublish(Strand strand) {
    Parent.WriteSet read = strand.parents.followWhatWasRead();
    if (read == null) {
      return true;
    } else if (read.isLost()) {
      throw checks.fail(strand, TaskOrder::lost);
    } else if (read.awaitedSince < 0) {
      read.awaitedSince = clock.now();
    } else if (clock.now() - read.awaitedSince >= PATIENCE_TICKS) {
      throw checks.fail(strand, TaskOrder::ahead);
    }
    waiting.add(strand);
    return false;
  }

  /** Call this when a strand has published its drafts. */
  public void published(Strand strand) {
    if (strand.asParent != null) {
      strand.asParent.published(strand.dependencies.newestUnsettled());
      waiting.forEach(Strand::wake);
    }
  }

  /** Call this when any of a strand's drafts may have been dropped. */
  public static void dropped(Strand strand) {
    if (strand.asParent != null) {
      strand.asParent.dropped();
    }
  }

  public static void beginAtomic(Strand strand) {
    if (strand.asParent != null) {
      strand.asParent.beginAtomic();
    }
  }

  /** Call this when an atomic body has ended, and its writes are kept or dropped. */
  public static void endAtomic(Strand strand, boolean keep) {
    Parent parent = strand.asParent;
    if (parent != null) {
      parent.endAtomic(keep);
      if (!strand.isAtomic() && !strand.hasDrafts()) {
        parent.keptNothing();
      }
    }
  }

  public static void endSection(Strand strand) {
    if (strand.asParent != null) {
      strand.asParent.end();
      strand.asParent = null;
    }
    if (strand.section.hasSetOffWork) {
      strand.section.hasSetOffWork = false;
    }
    if (strand.section.hasLocalEffects) {
      strand.section.hasLocalEffects = false;
    }
    strand.drafts.endSignalled(null);
  }

  /**
   * Call this when all that a strand has written is saved. Nobody has been told of its later
   * writes, unless it has yet to leave an unshared lock.
   */
  public static void saved(Strand strand) {
    if (!strand.reads.early.locks.any()) {
      strand.drafts.endSignalled(strand.asParent == null ? null : strand);
    }
  }

  /** Has each waiting task look at its limit. */
  public void tick() {
    waiting.forEach(Strand::wake);
    waiting.clear();
  }

  private static HeapException ahead() {
    return new UnshareableException(
        "This task has read changes of the thread that handed it over, or comes from its"
            + " heap.atomically, and cannot save its own ahead of them."
            + " That thread has not left its shared lock for "
            + PATIENCE_SECONDS
            + " s, and may be waiting for the task. Have the task return a result for that"
            + " thread to write, or hand the task over after leaving the lock. The task's"
            + " unpublished changes are dropped.");
  }

  private static HeapException lost() {
    return new BatchRefusedException(
        "None of the batch was saved. This task has read changes of the thread that handed it"
            + " over, or comes from its heap.atomically, and those changes were then dropped. Take"
            + " the lock again and repeat the work.");
  }
}
