package io.oneheap.stripe.session;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Part;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.ReadSet;
import io.oneheap.protocol.Refusal;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.commit.Incarnation;
import io.oneheap.stripe.commit.PreparedPart;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.commit.StateObserver;
import io.oneheap.stripe.copies.CopyTracker;
import io.oneheap.stripe.log.PartId;
import io.oneheap.stripe.log.Records;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.member.NodeStream;
import io.oneheap.stripe.pipeline.Pipeline;
import it.unimi.dsi.fastutil.longs.LongList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells nodes what each saved record did, during one view, and leaves the front a note where that
 * must know too. It is the back's.
 */
final class Results implements StateObserver {
  private static final Logger LOG = LoggerFactory.getLogger(Results.class);

  private final ActiveView active;
  private final SavedState saved;
  private final Pipeline pipeline;
  private final CopyTracker copies;

  Results(ActiveView active, SavedState saved) {
    this.active = active;
    this.saved = saved;
    this.pipeline = active.pipeline;
    this.copies = active.copies;
  }

  @Override
  public void foresee(LongList ids) {
    copies.foresee(ids);
  }

  @Override
  public void beforeChanges(Input changes, long stamp) {
    active.snapshots.beforeBatch(changes, stamp);
  }

  /** The invalidations go first, and then the result. Any grant that waited is a later task. */
  @Override
  public void resultSaved(Records.Batch batch, ObjectStore.Outcome outcome) {
    MemberNode writer = active.admissions.get(batch.incarnation()).member;
    NodeStream stream = writer.stream();
    Refusal refusal = outcome.refusal();
    copies.heirs.changed(batch, outcome, stream);
    active.moves.changed(batch.stamp(), batch.premises(), batch.changes(), outcome);
    if (refusal != null) {
      refused(writer, batch, refusal);
    } else if (stream != null) {
      stream.tellSaved(batch.number(), batch.stamp());
    }
  }

  /** The note goes first, so the front has it before the node can try again. */
  private void refused(MemberNode writer, Records.Batch batch, Refusal refusal) {
    NodeStream stream = writer.stream();
    PartId id = PartId.of(batch);
    // A run's callers do the work themselves, and an aborted batch is tried again.
    boolean warns = stream != null && !Answers.isRun(batch.changes()) && refusal != Refusal.ABORTED;
    pipeline.toFront(
        () -> {
          if (warns) {
            active.notices.warn("Refused a batch from {}: {}", writer, refusal);
          }
          active.meters.partsAborted += refusal == Refusal.ABORTED ? 1 : 0;
          active.batches.refused(id);
        });
    if (stream != null) {
      stream.outbox.now().refused(batch.number(), refusal);
    }
  }

  /** The order is that of {@link #resultSaved}. The writer's next speculation needs new copies. */
  @Override
  public void speculationSaved(
      Records.Batch batch,
      ReadSet reads,
      Input changes,
      ObjectStore.Outcome outcome,
      boolean isPart) {
    NodeStream stream = active.admissions.streamTo(batch.incarnation());
    Refusal refusal = outcome.refusal();
    long lock = reads.lock();
    boolean isNested = batch.premises().locks().size() > 1;
    pipeline.toFrontQuietly(() -> active.calls.rests.count(lock, isNested, refusal != null));
    if (stream != null && refusal == null) {
      copies.outdateWritten(stream, reads);
    }
    copies.changed(changes, outcome, stream);
    active.moves.changed(batch.stamp(), batch.premises(), changes, outcome);
    if (stream != null) {
      if (refusal == null && isPart) {
        LOG.debug("A speculation across stripes is saved");
        stream.outbox.now().decided(batch.number(), batch.stamp());
        stream.tellThrough();
      } else if (refusal == null) {
        stream.tellSaved(batch.number(), batch.stamp());
      } else {
        stream.outbox.now().refused(batch.number(), refusal);
      }
      copies.refresh(stream, reads);
    }
  }

  @Override
  public void prepared(PreparedPart part) {
    pipeline.toFrontQuietly(
        () -> {
          active.meters.partsPrepared++;
          active.resolver.prepared(part);
        });
    NodeStream stream = active.admissions.streamTo(part.id.incarnation());
    copies.prepared(part, stream);
    if (stream != null) {
      stream.outbox.now().prepared(part.id.number(), part.vote());
    }
  }

  /** The writer hears first, and then those who wait for copies. */
  @Override
  public void decided(PreparedPart part, long stamp, ObjectStore.Outcome outcome) {
    pipeline.toFrontQuietly(
        () -> {
          active.meters.partsAborted += stamp == Part.ABORTED ? 1 : 0;
          active.resolver.decided(part);
        });
    NodeStream stream = active.admissions.streamTo(part.id.incarnation());
    copies.changed(part.batch.changes(), outcome, stream);
    active.moves.changed(stamp, part.batch.premises(), part.batch.changes(), outcome);
    if (stream != null) {
      // A speculation's thread has heard from the stripe that decided it.
      (part.part.reads() != null ? stream.outbox.soon() : stream.outbox.now())
          .decided(part.id.number(), stamp);
      stream.tellThrough();
    }
    active.formers.decided(part.id);
    copies.decided(part);
  }

  @Override
  public void afterOutcome() {
    active.formers.answerCalls();
  }

  @Override
  public void answered(long caller, long number, Input parcel) {
    long stamp = saved.stampOfAnswer(caller, number);
    pipeline.toFront(() -> active.calls.answered(caller, number, stamp, parcel));
  }

  @Override
  public void freed(LongList ids) {
    copies.freed(ids);
  }

  // The records of the rest are applied after a drain.

  @Override
  public void expired(Incarnation incarnation) {
    active.admissions.expired(incarnation);
    active.resolver.expired(incarnation.id);
  }

  @Override
  public void tokenEra(long name) {
    active.eraSaved(name);
  }

  @Override
  public void handedOver(Partitions gained) {
    active.clock.saved(saved.lastStamp());
    copies.values.clear();
    active.admissions.handedOver(gained);
  }
}
