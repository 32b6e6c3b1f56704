package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.LockedCell;
import org.junit.jupiter.api.Test;

/**
 * Lock {@code two} covers its own object, on stripe 1. That object also has {@code
 * one.neighbour()}, so a write to this cell breaks the cover. Batches on stripe 2 raise a node's
 * floor, and the other stripes do not hear of that.
 */
class CoverScenariosTest extends StripesStory {
  @Override
  Setup plainSetup() {
    return Setup.PLAIN.withGroups(3).withStripes(3);
  }

  @Test
  void aLookUpAndAChangeUnderCachedGrantsWaitForNoStripe() {
    LockedCell bucket = sim.layout.buckets.get(0);
    succeeds(b.thread().lookUpInOneCall(bucket));
    coverOn(b);
    long before = b.core.statistics().catchUps();

    for (int round = 0; round < 10; round++) {
      raiseFloorOf(b);
      succeeds(b.thread().lookUpInOneCall(bucket).increment(two.field()));
      sim.world.runFor(200 * MILLISECOND);
    }

    assertThat(b.core.statistics().catchUps()).isEqualTo(before);
  }

  @Test
  void theCoverTravelsWithTheLockAndNeedsNoRecallOfItsOwn() {
    coverOn(b);

    for (SimulatedNode node : new SimulatedNode[] {a, b, a}) {
      succeeds(node.thread().increment(two.field()));
      var holder = ran(node.thread().lock(two.lock()));
      raiseFloorOf(node);
      long before = node.core.statistics().catchUps();
      succeeds(holder.read(two.field()).unlock(two.lock()));
      assertThat(node.core.statistics().catchUps()).isEqualTo(before);
    }

    assertThat(sim.trace.count("recallCovers")).isZero();
  }

  @Test
  void aNewObjectGetsItsCoverBeforeAnyReadHasWaited() {
    LockedCell made = b.newObject(null, 1);
    succeeds(b.thread().lock(two.lock()).link(two.link(), made).unlock(two.lock()).increment(made));
    aWhile();
    raiseFloorOf(b);
    long before = b.core.statistics().catchUps();

    succeeds(b.thread().increment(made));
    assertThat(b.core.statistics().catchUps()).isEqualTo(before);
  }

  @Test
  void aCoverEndsWithItsGrant() {
    coverOn(b);
    var writer = ran(a.thread().lock(two.lock()));
    Faults.Fault late = holdMessagesTo(b, 1);

    succeeds(writer.write(two.field()).unlock(two.lock()).increment(one.detail()));

    seesOnlyLater(two.field(), late);
  }

  @Test
  void aWriteUnderAnotherLockWaitsUntilTheHolderHasHeard() {
    coverOn(b);
    Faults.Fault late = holdMessagesTo(b, 1);
    var writer = a.thread().increment(one.detail(), one.neighbour());
    aWhile();

    var reader = b.thread().read(one.detail()).read(one.neighbour());
    sim.world.runFor(10 * MILLISECOND);
    late.heal();

    succeeds(writer, reader);
    assertThat(sim.trace.count("coversReturned")).isOne();
  }

  @Test
  void theHolderThenWaitsForTheInvalidation() {
    coverOn(b);
    Faults.Fault late = holdMessagesTo(b, 1);
    var writer = waits(a.thread().increment(one.detail(), one.neighbour()));

    b.lastWire(1).resumeUntil("recallCovers");
    succeeds(writer);

    seesOnlyLater(one.neighbour(), late);
  }

  @Test
  void theObjectIsNotCoveredAgain() {
    aWriteUnderAnotherLockWaitsUntilTheHolderHasHeard();
    coverOn(b);
    Faults.Fault late = holdMessagesTo(b, 1);

    succeeds(a.thread().increment(one.detail(), one.neighbour()));

    assertThat(sim.trace.count("recallCovers")).isOne();
    seesOnlyLater(one.neighbour(), late);
  }

  @Test
  void aWrongGuessAtAnObjectThatHasNeverChangedIsCorrected() {
    var holder = ran(b.thread().lock(two.lock(), Mode.READ).read(two.field()));
    raiseFloorOf(b);
    succeeds(holder.read(two.field()).unlock(two.lock()));
    LockedCell flag = sim.layout.volatiles.get(1);
    succeeds(b.thread().increment(flag));
    raiseFloorOf(b);
    succeeds(b.thread().readLocked(flag));
    aWhile();
    raiseFloorOf(b);
    long before = b.core.statistics().catchUps();

    succeeds(b.thread().readLocked(flag));

    assertThat(sim.trace.count("recallCovers")).isOne();
    assertThat(b.core.statistics().catchUps()).isEqualTo(before);
  }

  @Test
  void aSilentHolderIsPassedWithinASecond() {
    coverOn(b);
    b.lastWire(1).trickleFor(SECOND);
    Faults.Fault late = holdMessagesTo(b, 1);
    long start = sim.world.nowNanos();

    succeeds(a.thread().increment(one.detail(), one.neighbour()));

    assertThat(sim.world.nowNanos() - start).isLessThan(SECOND + 300 * MILLISECOND);
    seesOnlyLater(one.neighbour(), late);
  }

  @Test
  void aCoverIsToldOnlyBehindTheBatchesThatWereAlreadyLogged() {
    begin(plainSetup().withPlace("lock0", 1).withPlace("detail0", 1));
    var holder = ran(b.thread().lock(two.lock()).read(two.field()));
    var writer = ran(a.thread().lock(one.lock()).write(one.neighbour()));
    Runnable save = holdSaves(1);
    waits(writer.unlock(one.lock()));
    raiseFloorOf(b);
    waits(holder.read(two.field()));
    Faults.Fault late = holdMessagesTo(b, 1);
    save.run();
    succeeds(writer.increment(three().detail()));

    var reader = waits(b.thread().read(three().detail()).read(one.neighbour()));

    late.heal();
    succeeds(reader, holder.unlock(two.lock()));
  }

  /** The call's moment is later than any stamp that the writer or its stripes have heard of. */
  @Test
  void aChangeAfterAnExpiryFallsAfterTheMomentsThatReadUnderTheCover() {
    coverOn(b);
    sim.faults.cutStripes(1, 2, true, true);
    sim.faults.cutStripes(0, 2, true, true);
    sim.faults.cut(a, stripe(2).servers, true, true);
    sim.faults.cut(b, stripe(0).servers, true, true);
    sim.faults.cut(b, stripe(1).servers, true, true);
    raiseFloorOf(b);
    SimulatedThread reader = b.thread();
    waits(reader.call(() -> reader.read(two.field()).sleep(6 * SECOND).read(two.detail())));

    succeeds(a.thread().increment(two.field(), two.detail()));
    sim.faults.healAll();

    sees(reader, two.detail(), 0);
  }

  @Test
  void aMomentDoesNotMoveOnOverAChangeToACoveredCopy() {
    coverOn(b);
    raiseFloorOf(b);
    SimulatedThread reader = b.thread();
    reader.call(() -> reader.read(two.field()).sleep(100 * MILLISECOND).read(two.detail()));
    sim.world.runFor(MILLISECOND);

    succeeds(a.thread().increment(two.field(), two.detail()));

    sees(reader, two.detail(), 0);
  }

  /** Node {@code b} sees a later change on stripe 0, and must then wait for stripe 1. */
  private void seesOnlyLater(LockedCell cell, Faults.Fault late) {
    aWhile();
    var reader = waits(b.thread().read(one.detail()).read(cell));
    late.heal();
    succeeds(reader);
  }
}
