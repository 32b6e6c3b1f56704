package io.oneheap.node.engine.delegation;

import static java.util.Objects.requireNonNull;

import io.oneheap.HeapException;
import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.engine.commit.Batches;
import io.oneheap.node.engine.commit.Drafting;
import io.oneheap.node.engine.commit.EncodedBatch;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.engine.link.Timeline;
import io.oneheap.node.engine.locks.Affinity;
import io.oneheap.node.engine.locks.PartlySaved;
import io.oneheap.node.engine.sections.Sections;
import io.oneheap.node.engine.tasks.TaskOrder;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Dependencies;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Lock;
import io.oneheap.node.object.Slots;
import io.oneheap.node.object.SpeculationRecord;
import io.oneheap.node.section.Failures;
import io.oneheap.node.section.Hold;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.ShippedReads;
import io.oneheap.node.section.SpeculatedObject;
import io.oneheap.node.section.Speculation;
import io.oneheap.node.section.Stall;
import io.oneheap.node.section.Stalls;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.protocol.ReadSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each {@link Speculation} its copies, and sends it to the stripe with its thread's drafts,
 * as one batch. No thread depends on that batch, and a refusal only gives the drafts back.
 */
public final class Speculations {
  /** What came of one. Only the first has any effect. */
  public enum Verdict {
    SAVED,
    /** Another run may succeed. */
    AGAIN,
    /** The section needs its lock. */
    UNFIT
  }

  private final Memberships memberships;
  private final SectionChecks checks;
  private final Stalls stalls;
  private final Cache cache;
  private final Copies copies;
  private final Batches batches;
  private final Drafting drafting;
  private final Sections sections;
  private final Output scratch = new Output();
  private final Output changes = new Output();
  private long saved;

  public Speculations(
      Memberships memberships,
      SectionChecks checks,
      Stalls stalls,
      Cache cache,
      Copies copies,
      Batches batches,
      Drafting drafting,
      Sections sections) {
    this.memberships = memberships;
    this.checks = checks;
    this.stalls = stalls;
    this.cache = cache;
    this.copies = copies;
    this.batches = batches;
    this.drafting = drafting;
    this.sections = sections;
  }

  public long saved() {
    return saved;
  }

  /**
   * Returns whether a strand that may offer a section had better speculate: other nodes use the
   * lock too, and refusals are rare. It needs no mutex.
   */
  public boolean arePromising(Strand strand, Handle lock) {
    SpeculationRecord record = lock.speculations;
    boolean promises =
        record == null
            ? lock.isShipped || Affinity.isPassing(lock)
            : !record.isResting(memberships.wallNanos());
    return promises && !lock.isIdleHere() && strand.maySpeculate();
  }

  /** Hears that a lock's sections are to be shipped for a time. */
  public void onRest(long lock, long nanos) {
    Handle handle = cache.peek(lock);
    if (handle != null) {
      handle.speculationRecord().restFor(nanos, memberships.wallNanos());
    }
  }

  /**
   * Gives an object its version, or returns false. One that the thread has used before is taken
   * whole, since its writes must be drafts: those are checked against the thread's earlier reads.
   */
  public boolean load(Strand strand, Speculation run, SpeculatedObject object) {
    Handle handle = object.handle;
    if (Ids.isBucket(handle.id()) || handle.shape() == Slots.COLLECTED) {
      return false;
    } else if (object.isWhole) {
      copies.keepWhole(handle);
    }
    Edit draft = strand.drafts.get(handle);
    object.isKnown = draft != null || handle.creation != Creation.SAVED || hasRead(strand, handle);
    object.isWhole |= object.isKnown || handle.scope != Scope.FIELDS || !isBeside(run, handle);
    Slots copy = handle.copy();
    if (copy == null || (object.isWhole && !isLatest(handle)) || isRetired(handle)) {
      run.obstacle = handle;
      return false;
    } else if (draft != null && draft.mayNotSuit(copy)) {
      return false;
    } else if (handle.creation == Creation.SAVED) {
      cache.use(handle);
    }
    object.stamp = handle.stamp;
    object.creation = handle.creation;
    object.retirements = timelineOf(handle).retirements();

    object.beginWith(draft == null ? copy : draft.over(copy));
    return true;
  }

  private boolean isRetired(Handle handle) {
    return !handle.hasGoodCopy() && timelineOf(handle).isRetired(handle.goodThrough);
  }

  private Timeline timelineOf(Handle handle) {
    return memberships.of(handle.id()).timeline;
  }

  /** Only the stripe of the lock checks single slots. */
  private boolean isBeside(Speculation run, Handle handle) {
    return memberships.stripeOf(handle.id()) == memberships.stripeOf(run.lock.id());
  }

  private static boolean hasRead(Strand strand, Handle handle) {
    return strand.holds.count() > 0
        && (strand.reads.own.first(handle.id()) != null
            || strand.reads.shippedReads.of(handle.id()) != null);
  }

  /** Once a creation has left, other nodes may change the object before this one hears of it. */
  private static boolean isLatest(Handle handle) {
    return handle.hasGoodCopy() && !handle.hasOverlays && handle.carrier == null;
  }

  /**
   * Settles a run that has ended. Returns null if the strand must wait.
   *
   * @param section names it, should the node die with its caller's section half saved
   */
  public @Nullable Verdict finish(Strand strand, Speculation run, String section) {
    if (run.batch == null) {
      if (run.obstacle != null) {
        return awaitObstacle(strand, run, run.obstacle) ? refused(run) : null;
      } else if (run.isStopped() || !run.hasWritten()) {
        return Verdict.UNFIT;
      } else if (!sections.awaitDependencies(strand)) {
        return null;
      }
      checks.throwIfFailed(strand); // It may have lost a lock while it waited.
      if (!areWholeObjectsUnchanged(run) || mayHaveReadRetired(run)) {
        return refused(run);
      } else if (memberships.unchecked != 0 || !send(strand, run)) {
        drafting.undo(strand);
        return Verdict.UNFIT;
      }
    }
    return awaitResult(strand, run, requireNonNull(run.batch), section);
  }

  private boolean awaitObstacle(Strand strand, Speculation run, Handle handle) {
    if (!run.hasAskedForCopy && !handle.hasGoodCopy()) {
      run.hasAskedForCopy = true;
      copies.fetchFor(strand, handle);
    }
    Batch newest = handle.hasOverlays ? copies.overlays(handle).newest() : handle.carrier;
    // One stripe's word settles a batch, while its overlay stays until the object's stripe answers.
    Batch unsaved = run.hasAskedForCopy || newest == null || newest.isSettled() ? null : newest;
    if (unsaved != null) {
      unsaved.wakeWhenSettled(strand.waiter);
    }
    boolean isOver = true;
    try {
      boolean waits =
          run.hasAskedForCopy
              ? copies.isFetchingFor(strand, handle)
              : unsaved != null && !strand.stall.isWaiting();
      isOver =
          checks.finish(
              strand,
              run.hasAskedForCopy ? Stall.Cause.FETCH : Stall.Cause.SAVE,
              checks.mayGoOn(strand, handle) && !waits);
      return isOver;
    } finally {
      if (isOver) {
        copies.stopWaiting(strand, handle);
        strand.fetchingId = 0;
      }
    }
  }

  /** The stripe checks this too, but knows nothing of objects that are unsaved. */
  private static boolean areWholeObjectsUnchanged(Speculation run) {
    for (SpeculatedObject object : run.objects) {
      Handle handle = object.handle;
      if (object.isWhole
          && !(isLatest(handle)
              && handle.stamp == object.stamp
              && handle.creation == object.creation)) {
        return false;
      }
    }
    return true;
  }

  private boolean mayHaveReadRetired(Speculation run) {
    for (SpeculatedObject object : run.objects) {
      if (object.retirements != timelineOf(object.handle).retirements()) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if the batch cannot leave now. Its writes to drafts must then be undone. */
  private boolean send(Strand strand, Speculation run) {
    strand.drafts.beginUndoable();
    long stripes = memberships.of(run.lock.id()).bit();
    for (SpeculatedObject object : run.objects) {
      if (!object.isWhole && !isBeside(run, object.handle)) {
        return false; // One of them has moved since the run.
      } else if (isOnlyReadElsewhere(strand, run, object)) {
        return false;
      }
      stripes |= object.creation == Creation.SAVED ? memberships.of(object.handle.id()).bit() : 0;
      if (object.isKnown) { // The thread may have made or written it, and never read it.
        strand.reads.addLatest(object.handle);
      }
    }
    if (memberships.isStriped() && !memberships.areServing(stripes)) {
      return false; // The other stripes' parts would hold up their objects.
    }
    ReadSet reads = readSetOf(run);
    boolean fits =
        reads != null && changes.writeWithin(Answers.PARCEL_BYTES, () -> write(strand, run));
    EncodedBatch encoded =
        fits && !run.storesCollected && writesAlone(run)
            ? batches.encodeWith(strand, stripes)
            : null;
    if (reads == null || encoded == null) {
      return false;
    }
    encoded.addSpeculation(reads, changes);
    for (int i = 0; i < strand.drafts.size(); i++) {
      run.drafted.add(strand.drafts.handle(i));
      run.drafts.add(strand.drafts.edit(i));
    }
    Dependencies before = strand.dependencies;
    if (batches.publish(encoded) != null) {
      return false;
    }
    run.batch = requireNonNull(strand.dependencies.newestUnsettled());
    run.batch.isSpeculation = true;
    suspendCovers(strand, run, run.batch);
    strand.dependencies = before;
    run.sentAtMicros = strand.holds.count() > 0 ? memberships.nowMicros() : 0;
    return true;
  }

  /**
   * Another stripe would have to keep such an object unchanged until the lock's stripe decides, and
   * so for as long as that is down. A shipped section reserves only what it writes.
   */
  private boolean isOnlyReadElsewhere(Strand strand, Speculation run, SpeculatedObject object) {
    return !isBeside(run, object.handle)
        && object.creation == Creation.SAVED
        && !object.isWritten()
        && strand.drafts.get(object.handle) == null;
  }

  /** The writes to single slots have no overlay, and one of the thread's locks may cover them. */
  private void suspendCovers(Strand strand, Speculation run, Batch batch) {
    for (Lock held : memberships.isStriped() ? Batches.locksOf(strand) : List.<Lock>of()) {
      if (isBeside(run, held.handle)) {
        batch.suspendCoverOf(held);
      }
    }
  }

  /** Another thread's draft would be checked against the run's, which may never take effect. */
  private static boolean writesAlone(Speculation run) {
    for (SpeculatedObject object : run.objects) {
      if (object.isWhole && object.isWritten() && object.handle.drafts() > 1) {
        return false;
      }
    }
    return true;
  }

  /** Returns null if it is too large. */
  private @Nullable ReadSet readSetOf(Speculation run) {
    changes.clear();
    List<ReadSet.Entry> entries = new ArrayList<>(run.objects.size());
    for (SpeculatedObject object : run.objects) {
      if (object.creation == Creation.SAVED) {
        ReadSet.Entry entry = object.entry(scratch);
        if (entry.slots().remaining() > ReadSet.MAX_SLOT_BYTES) {
          return null;
        }
        entries.add(entry);
      }
    }
    return new ReadSet(run.lock.id(), entries);
  }

  /** The writes to whole objects become drafts, and the others go into {@link #changes}. */
  private void write(Strand strand, Speculation run) {
    for (SpeculatedObject object : run.objects) {
      if (object.isWhole && object.isWritten()) {
        object.replay(drafting.draft(strand, object.handle, requireNonNull(object.handle.copy())));
      } else if (object.isWritten()) {
        object.writeChanges(
            changes,
            value -> Parcels.forEachHandleIn(value, stored -> noteStored(strand, run, stored)));
      }
    }
  }

  /** An empty draft makes the batch carry the creation. */
  private void noteStored(Strand strand, Speculation run, Handle stored) {
    run.storesCollected |= stored.isCollected;
    if (stored.creation != Creation.SAVED && strand.drafts.get(stored) == null) {
      drafting.draft(strand, stored, requireNonNull(stored.copy()));
    }
  }

  private @Nullable Verdict awaitResult(
      Strand strand, Speculation run, Batch batch, String section) {
    if (!batch.isSettled() && !memberships.isStopped() && stalls.mayWait(strand)) {
      strand.stall.cause = Stall.Cause.SAVE;
      batch.wakeWhenSettled(strand.waiter);
      return null;
    }
    stalls.done(strand);
    if (!batch.isSettled() || batch.failure() == Failures.FORGOTTEN) {
      throw giveUp(strand, batch);
    } else if (batch.failure() != null) {
      for (int i = 0; i < run.drafted.size(); i++) {
        drafting.reopen(strand, run.drafted.get(i), run.drafts.get(i));
      }
      drafting.undo(strand);
      checks.throwIfFailed(strand);
      return refused(run);
    }
    takeIn(strand, run, batch, section);
    return Verdict.SAVED;
  }

  /** The batch may yet take effect, so the strand's locks must admit nobody until it is settled. */
  private HeapException giveUp(Strand strand, Batch batch) {
    strand.drafts.keepUndoable();
    if (batch.isSettled()) {
      return checks.fail(strand, Failures.FORGOTTEN);
    }
    strand.section.owed = Dependencies.on(batch);
    strand.restartMoment();
    for (Hold hold : strand.holds.all()) {
      batch.pin(hold.lock);
    }
    return checks.fail(strand, Failures.outcomeUnknown(checks.why()));
  }

  private Verdict refused(Speculation run) {
    run.lock.speculationRecord().refused(run.turn, memberships.wallNanos());
    return Verdict.AGAIN;
  }

  /** Leaves the strand as if it had run the section under its lock. */
  private void takeIn(Strand strand, Speculation run, Batch batch, String section) {
    saved++;
    strand.drafts.keepUndoable();
    strand.readView().raiseFloor(batch.stamp);
    strand.restartMoment();
    run.lock.speculationRecord().succeeded(run.turn);
    if (strand.holds.count() > 0) {
      noteReads(strand, run, batch.stamp);
      strand.writes().addCall();
      strand.holds.sendingPart(run.sentAtMicros, strand.writes().steps());
      strand.noteSaved();
      TaskOrder.saved(strand);
      PartlySaved.shipped(memberships, strand, run.lock, section);
    }
  }

  /** The thread's later writes may rest on them. They were true at the batch's stamp. */
  private static void noteReads(Strand strand, Speculation run, long stamp) {
    ShippedReads.Read read =
        new ShippedReads.Read(stamp, stamp, run.lock.id(), 0, List.copyOf(strand.holds.all()));
    for (SpeculatedObject object : run.objects) {
      if (!object.isKnown) {
        strand.reads.shippedReads.add(object.handle.id(), read);
      }
    }
  }
}
