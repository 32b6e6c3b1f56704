package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.LockedCell;
import org.junit.jupiter.api.Test;

/** What a thread is shown while batches are unsaved, refused, or race with copies. */
class VersionScenariosTest extends Story {
  @Test // L-cascade
  void aBatchThatLeftBehindARefusedOneIsRefusedToo() {
    beginWithAFullStore();
    Runnable save = holdSaves();
    var first = waits(grow(a.thread().lock(one.lock()), one).unlock(one.lock()));
    var second = waits(a.thread().increment(one.field()));
    save.run();

    fails(first, BatchRefusedException.class);
    fails(second, BatchRefusedException.class);
    heapHas(one.field(), 0);
  }

  @Test // L-locked
  void holdingSomeOtherLockDoesNotShowAnUnsavedBatch() {
    holdSaves();
    waits(a.thread().increment(one.field()));

    sees(a.thread().lock(two.lock()).read(one.field()).unlock(two.lock()), one.field(), 0);
    assertThat(waits(a.thread().readLocked(one.field())).saw(one.field())).isEqualTo(1);
  }

  @Test // L-overlay
  void anUnacknowledgedBatchIsNotLaidOverAVersionThatContainsIt() {
    Runnable save = holdSaves();
    waits(a.thread().increment(one.list()));
    var dependent = ran(a.thread().lock(two.lock()).readLocked(one.list()));
    var later = waitsFor(one, b.thread().increment(one.list()));
    holdMessagesTo(a);
    save.run();
    succeeds(later);
    reconnect(a);

    sees(dependent.read(one.list()).unlock(two.lock()), one.list(), 2);
  }

  @Test // L-ownsaved
  void aCopyFetchedWhileTheNodesOwnBatchWasUnsavedTakesThatBatchIn() {
    var writer = ran(a.thread().lock(two.lock()).write(two.field()));
    succeeds(b.thread().increment(one.neighbour())); // The same object, so a's copy is invalid.
    aWhile();
    Runnable save = holdSaves();
    waits(writer.unlock(two.lock()));
    sees(a.thread().read(two.field()), two.field(), 0);
    save.run();

    sees(writer.read(two.field()), two.field(), 1);
    sees(writer.read(one.neighbour()), one.neighbour(), 1);
  }

  @Test // L-version
  void theNodesOwnBatchDoesNotHideAnotherNodesChangeToTheSameObject() {
    var writer = ran(a.thread().lock(two.lock()).write(two.field()));
    holdMessagesTo(a);
    succeeds(b.thread().increment(one.neighbour()));
    waits(writer.unlock(two.lock()));
    reconnect(a);

    sees(writer.readLocked(one.neighbour()), one.neighbour(), 1);
  }

  @Test // L-tie
  void aNewActivesFirstChangeDoesNotRepeatTheLastStamp() {
    succeeds(b.thread().increment(one.detail()));
    var reader = ran(a.thread().read(one.detail()));
    Faults.Fault cut = sim.faults.cutOff(a);
    failOver();
    succeeds(b.thread().increment(one.detail()));
    cut.heal();

    sees(reader.readLocked(one.detail()), one.detail(), 2);
  }

  @Test // L-answer
  void aCopyGivenWhileAChangeIsUnsavedIsInvalidatedByThatChange() {
    Runnable save = holdSaves();
    var writer = waits(b.thread().increment(one.detail()));
    var reader = a.thread().read(one.detail());
    sees(reader, one.detail(), 0);
    save.run();
    succeeds(writer);

    sees(reader.readLocked(one.detail()), one.detail(), 1);
  }

  @Test // L-resendcap
  void aThreadThatSeesWhatFollowedAResentBatchSeesThatBatch() {
    var writer = ran(a.thread().lock(one.lock()).write(one.field()));
    holdMessagesTo(a);
    waits(writer.unlock(one.lock()));
    sees(b.thread().read(one.field()).increment(two.detail()), one.field(), 1);
    a.lastWire().lose();

    var bystander = a.thread().read(two.detail()).read(one.field());
    sees(bystander, two.detail(), 1);
    sees(bystander, one.field(), 1);
  }

  @Test // L-local
  void theNextThreadOnTheNodeSeesAllThatTheLastHolderSaw() {
    var next = ran(a.thread().lock(two.lock()).read(one.detail()).unlock(two.lock()));
    succeeds(b.thread().increment(one.list(), one.detail()));
    sees(a.thread().lock(two.lock()).read(one.list()).unlock(two.lock()), one.list(), 1);

    sees(next.lock(two.lock()).read(one.detail()).unlock(two.lock()), one.detail(), 1);
  }

  @Test // L-unwind
  void theNextThreadSeesAllThatAHolderSawBeforeItsSectionFailed() {
    beginWithAFullStore();
    var next = ran(a.thread().lock(two.lock()).read(one.detail()).unlock(two.lock()));
    succeeds(b.thread().increment(one.field(), one.detail()));
    var failing = grow(a.thread().lock(two.lock()).read(one.field()), two).unlock(two.lock());
    fails(failing, BatchRefusedException.class);
    assertThat(failing.saw(one.field())).isEqualTo(1);

    sees(next.lock(two.lock()).read(one.detail()).unlock(two.lock()), one.detail(), 1);
  }

  @Test // L-cover
  void aLockLeavesOnlyBehindBatchesThatItsHolderFollowedThroughOtherLocks() {
    var reader = ran(b.thread().read(one.detail()));
    Runnable save = holdSaves();
    waits(a.thread().increment(one.detail()));
    waits(
        a.thread()
            .lock(two.lock())
            .lock(one.lock(), Mode.READ)
            .unlock(one.lock())
            .unlock(two.lock()));
    waitsFor(two, reader.lock(two.lock()).read(one.detail()).unlock(two.lock()));
    save.run();

    sees(reader, one.detail(), 1);
  }

  @Test // L-unknown
  void aLockThatTheStripeHasForgottenStillOrdersItsNextHolder() {
    var reader = ran(b.thread().read(one.detail()));
    succeeds(sim.node("forgetful", 0).thread().increment(one.detail()));
    sim.poll("the eviction", () -> sim.active().status().contents().grants() == 0);

    sees(reader.readLocked(one.detail()), one.detail(), 1);
  }

  @Test
  void aNewObjectIsCreatedByWhicheverOfTwoBatchesThatReferToItIsSaved() {
    begin(Setup.PLAIN.withSpareBytes(1));
    LockedCell bucket = sim.layout.buckets.get(0);
    var filler = ran(b.thread().increment(bucket));
    LockedCell created = a.newObject(null);
    var first = ran(a.thread().lock(one.lock()).link(one.link(), created));
    var second = ran(a.thread().lock(two.lock()).link(two.link(), created));
    holdMessagesTo(a);
    waits(first.unlock(one.lock()));
    succeeds(filler.lock(bucket.lock).empty(bucket).unlock(bucket.lock));
    waits(second.unlock(two.lock()));
    sim.faults.healAll();

    fails(first, BatchRefusedException.class);
    succeeds(second);
    heapHas(created, 0);
  }

  @Test
  void aThreadThatSawPartOfARefusedBatchIsNotShownTheRestAsItWasBefore() {
    beginWithAFullStore();
    Runnable save = holdSaves();
    var writer = a.thread().lock(one.lock()).write(one.field()).write(one.detail());
    waits(grow(writer, one).unlock(one.lock()));
    var dependent = a.thread().lock(one.lock()).read(one.field());
    sees(dependent, one.field(), 1);
    save.run();
    fails(writer, BatchRefusedException.class);
    sees(a.thread().read(one.detail()), one.detail(), 0);

    fails(dependent.read(one.detail()), BatchRefusedException.class);
  }

  @Test
  void undoingAnAtomicStretchDoesNotUncoverTheRestOfARefusedBatch() {
    beginWithAFullStore();
    Runnable save = holdSaves();
    var writer = a.thread().lock(one.lock()).write(one.field()).write(one.detail());
    waits(grow(writer, one).unlock(one.lock()));
    var dependent = a.thread().lock(one.lock()).read(one.field());
    waits(dependent.atomically(false, () -> dependent.sleep(100 * MILLISECOND)));
    save.run();
    fails(writer, BatchRefusedException.class);

    fails(dependent.read(one.detail()), BatchRefusedException.class);
  }

  @Test
  void aBatchIsNotLaidOverTheGapThatARefusedOneLeft() {
    beginWithAFullStore();
    Runnable save = holdSaves();
    var first = waits(grow(a.thread().lock(one.lock()).write(one.list()), one).unlock(one.lock()));
    holdMessagesFrom(a);
    waits(a.thread().increment(one.list()));
    save.run();
    fails(first, BatchRefusedException.class);

    fails(a.thread().lock(one.lock()).read(one.list()), BatchRefusedException.class);
  }
}
