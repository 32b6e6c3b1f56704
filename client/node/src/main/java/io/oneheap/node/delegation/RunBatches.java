package io.oneheap.node.delegation;

import io.oneheap.node.commit.Batches;
import io.oneheap.node.state.Batch;
import io.oneheap.node.state.Slots;
import io.oneheap.node.strand.ChangeClock;
import io.oneheap.node.strand.Dependents;
import io.oneheap.node.strand.SectionChecks;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.tasks.TaskOrder;
import org.jspecify.annotations.Nullable;

/** Turns each {@link Run} into one batch, which carries its answers. */
public final class RunBatches {
  private final SectionChecks checks;
  private final Batches batches;
  private final TaskOrder taskOrder;
  private final Dependents dependents;
  private final ChangeClock changes;

  public RunBatches(
      SectionChecks checks,
      Batches batches,
      TaskOrder taskOrder,
      Dependents dependents,
      ChangeClock changes) {
    this.checks = checks;
    this.batches = batches;
    this.taskOrder = taskOrder;
    this.dependents = dependents;
    this.changes = changes;
  }

  /** A run relies on nothing that an earlier one read. */
  void begin(Strand strand) {
    strand.restartMoment();
    strand.reads.begin(changes);
  }

  /** Returns false if the run must wait for the lease, or for room. */
  boolean isReady(Strand strand) {
    return checks.finish(strand, checks.mayGoOn(strand) && batches.isReady(strand));
  }

  /** Returns the run's batch, or null if it is refused here. */
  @Nullable Batch publish(Run run) {
    Strand strand = run.strand();
    for (@Nullable Object[] result : run.results) {
      // An empty draft makes the batch carry the creation.
      Parcels.unsavedIn(result).forEach(made -> batches.draft(strand, made, Slots.of()));
    }
    if (batches.publish(strand, run.answers) != null) {
      return null;
    }
    taskOrder.published(strand);
    dependents.addHeir(strand); // It goes on reading behind its own unsaved batch.
    return strand.dependencies.newestUnsettled();
  }

  /** Drops whatever the run wrote and did not publish. */
  void end(Strand strand) {
    TaskOrder.dropped(strand);
    batches.dropDrafts(strand);
  }
}
