package io.oneheap.node.engine.delegation;

import io.oneheap.HeapException;
import io.oneheap.node.engine.commit.Batches;
import io.oneheap.node.engine.commit.Callers;
import io.oneheap.node.engine.commit.Drafting;
import io.oneheap.node.engine.commit.EncodedBatch;
import io.oneheap.node.engine.conflicts.CallCheck;
import io.oneheap.node.engine.tasks.TaskOrder;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.ChangeClock;
import io.oneheap.node.section.Dependents;
import io.oneheap.node.section.Failures;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.ServedWrites;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Premises.Unseen;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns each {@link Run} into one batch, which carries its answers. */
public final class RunBatches {
  private final SectionChecks checks;
  private final Batches batches;
  private final Drafting drafting;
  private final TaskOrder taskOrder;
  private final Dependents dependents;
  private final ChangeClock changes;
  private final CarriedDrafts carried;
  private final InnerLocks innerLocks;
  private final CallCheck callCheck;

  public RunBatches(
      SectionChecks checks,
      Batches batches,
      Drafting drafting,
      TaskOrder taskOrder,
      Dependents dependents,
      ChangeClock changes,
      CarriedDrafts carried,
      InnerLocks innerLocks,
      CallCheck callCheck) {
    this.callCheck = callCheck;
    this.carried = carried;
    this.innerLocks = innerLocks;
    this.checks = checks;
    this.batches = batches;
    this.drafting = drafting;
    this.taskOrder = taskOrder;
    this.dependents = dependents;
    this.changes = changes;
  }

  /** A new run relies on nothing that an earlier one read. */
  void begin(Strand strand, boolean isNew) {
    strand.restartMoment();
    if (isNew) {
      strand.reads.begin(changes);
    }
  }

  /** Returns a stamp at or above all that the strand has read or saved. */
  long floorOf(Strand strand) {
    return Math.max(strand.readView().floor(), strand.dependencies.stamp());
  }

  /** Gives a shipped body its caller's drafts, and the lock that it lacked last time. */
  void prepare(Strand strand, ServedCall call) {
    try {
      checks.throwIfFailed(strand);
      if (call.fetcher != null) {
        innerLocks.takeOver(strand, call.fetcher, call.setAsideNanos);
        strand.drafts.forgetLast();
        call.fetcher = null;
      }
      carried.lay(strand, call);
    } catch (HeapException e) {
      checks.fail(strand, Failures.like(e));
    }
  }

  /** Returns what a stripe must check of one call's writes, or null if they surely conflict. */
  @Nullable List<Unseen> doubtsOf(Strand strand, ServedWrites writes) {
    List<Unseen> doubts = new ArrayList<>(0);
    return callCheck.check(strand, writes, doubts) == null ? doubts : null;
  }

  /** Drops the present call's writes and its failure. Returns false if the whole run is void. */
  boolean undoCall(Strand strand) {
    strand.section.failure = null;
    strand.writes().forgetRefusals();
    if (isVoid(strand)) {
      strand.drafts.keepUndoable(); // They hide what it must not read.
      return false;
    }
    drafting.undo(strand);
    return true;
  }

  /** Returns whether the strand has lost its lease, or a batch that it depends on. */
  boolean isVoid(Strand strand) {
    try {
      checks.throwIfFailed(strand);
      return false;
    } catch (HeapException e) {
      return true;
    }
  }

  /** Between runs, lets go of the inner locks that are done with. */
  void releaseInnerLocks(Strand strand) {
    innerLocks.releaseSettled(strand);
  }

  /** Returns whether a run must wait, with none of the work of encoding it. It is woken if so. */
  boolean awaitsLastRun(Run run) {
    Batch last = run.strand().dependencies.newestUnsettled();
    if (last == null || last.stripe != Batch.SEVERAL) {
      return false;
    }
    last.wakeWhenSettled(run.strand().waiter);
    return true;
  }

  /** Returns null if the run's batch must wait. */
  @Nullable EncodedBatch encode(Run run) {
    innerLocks.releaseUnused(run.strand());
    Set<Long> nodes = new LinkedHashSet<>();
    run.answered.forEach(call -> nodes.add(call.caller));
    int stripe = run.answered.get(0).membership.stripe;
    return batches.encode(
        run.strand(),
        new Callers(stripe, run.answers.encoded(), run.writersLocks, nodes, run.holdings));
  }

  /** Returns whether the run has written, or has read what is not yet saved. */
  boolean needsBatch(Run run) {
    Strand strand = run.strand();
    for (@Nullable Object[] result : run.results) {
      // An empty draft makes the batch carry the creation.
      Parcels.unsavedIn(result).forEach(made -> drafting.draft(strand, made, Slots.of()));
    }
    return strand.hasDrafts() || strand.dependencies.newestUnsettled() != null;
  }

  /** Returns the run's batch, or null if it is refused here. */
  @Nullable Batch publish(Strand strand, EncodedBatch batch) {
    if (batches.publish(batch) != null) {
      return null;
    }
    taskOrder.published(strand);
    dependents.addHeir(strand); // It goes on reading behind its own unsaved batch.
    return strand.dependencies.newestUnsettled();
  }

  /** Drops whatever the run wrote and did not publish. */
  void end(Strand strand) {
    TaskOrder.dropped(strand);
    strand.reads.servedWrites.clear();
    drafting.dropDrafts(strand);
  }
}
