package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.world.FakeProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The promise {@code spared}, with the default time limit: while stripe 1 is down, a call that
 * needs only stripe 0 goes on, with no exception.
 */
class SparedStripeScenariosTest extends StripesStory {
  /** Several leases, and so longer than any wait for a missing node. */
  private static final long AMPLE_NANOS = 12 * SECOND;

  private SimulatedNode c;

  @Test
  void aHeldBackBatchDoesNotKeepANewActiveFromGrantingLocksToOtherNodes() {
    holdBackABatchOfA();
    failOver(0);

    isServed(c.thread().increment(one.field()));
  }

  @Test
  void aHeldBackBatchDoesNotKeepItsNodesIdleGrantsAfterAReconnection() {
    holdBackABatchOfA();
    succeeds(a.thread().lock(one.lock()).unlock(one.lock()));
    a.lastWire(0).lose();
    aWhile();

    isServed(c.thread().increment(one.field()));
  }

  @Test
  void aHeldBackBatchDoesNotKeepAnUnrelatedLockFromOtherNodes() {
    holdBackABatchOfA();
    a.thread().increment(one.field());
    aWhile();

    isServed(c.thread().increment(one.field()));
  }

  @Test
  void aNodeThatWasPausedRejoinsTheHealthyStripeThoughItsPartThereIsUndecided() {
    SimulatedThread stranded = writerOfBoth(a);
    stripeOneLosesPower();
    waits(stranded.unlock(one.lock()));
    Faults.Fault paused = sim.faults.pause(a);
    sim.world.runFor(4 * SECOND);
    paused.heal();

    isServed(a.thread().read(one.detail()));
  }

  @Test
  void itLearnsLaterThatThePartWasSaved() {
    SimulatedThread stranded = ran(writerOfBoth(a).write(one.list()));
    List<Faults.Fault> faults = List.of(cutStripesApart(), holdMessagesTo(a, 1));
    waits(stranded.unlock(one.lock()));
    expireOnStripeZero(a);
    succeeds(a.thread().read(one.detail()));
    SimulatedThread reader = waits(a.thread().read(one.list()));

    faults.get(0).heal(); // So stripe 0 decides, and is the first to tell the node.

    succeeds(stranded);
    sees(reader, one.list(), 1);
    faults.get(1).heal();
    bothHave(1);
  }

  @Test
  void andLetsNoStripeForgetTheCommitWhileAnotherMayAskForIt() {
    begin(TWO_STRIPES.withGroups(4));
    Runnable heal = commitUndecidedOn(0, writerOfBoth(a));
    Faults.Fault apart = cutStripesApart();
    Faults.Fault cut = sim.faults.cutOff(a, 0);
    a.lastWire(0).lose();
    heal.run();
    sim.world.runFor(4 * SECOND);
    cut.heal();
    until("welcome", a, 0);
    succeeds(a.thread().increment(two.neighbour())); // Its parts say which ones are done with.

    apart.heal();

    bothHave(1);
  }

  @Test
  void aWaitForALiveThreadsLockOutlastsTheOutageOfAnotherStripe() {
    SimulatedThread leader = ran(a.thread().lock(one.lock()));
    SimulatedThread standby = waitsFor(one, b.thread().increment(one.field()));
    sim.faults.killStripe(1);
    sim.world.runFor(40 * SECOND);

    succeeds(leader.unlock(one.lock()));

    succeeds(standby);
  }

  @Test
  void soDoesAWaitForAThreadOfTheSameNode() {
    SimulatedThread leader = ran(a.thread().lock(one.lock()));
    SimulatedThread standby = waitsFor(one, a.thread().increment(one.field()));
    sim.faults.killStripe(1);
    sim.world.runFor(40 * SECOND);

    succeeds(leader.unlock(one.lock()), standby);
  }

  @Test
  void aWaitForALockThatOnlyTheAbsentStripeCanFreeEndsAtTheTimeLimit() {
    SimulatedThread stranded = writerOfBoth(a);
    stripeOneLosesPower();
    waits(stranded.unlock(one.lock()));
    SimulatedThread standby = waitsFor(one, b.thread().increment(one.field()));
    sim.world.runFor(35 * SECOND);

    assertThat(standby.isIdle()).isTrue();
    fails(standby, HeapUnavailableException.class);
  }

  @Test
  void aQueuedThreadThatNeedsTheAbsentStripeKeepsNoFreeLockFromOthers() {
    SimulatedThread holder = ran(a.thread().lock(one.lock()));
    waitsFor(
        one, a.thread().lock(two.lock()).lock(one.lock()).unlock(one.lock()).unlock(two.lock()));
    sim.faults.killStripe(1);
    sim.world.runFor(5 * SECOND);
    succeeds(holder.unlock(one.lock()));

    isServed(b.thread().increment(one.field()));
  }

  @Test
  void aBatchThatIsAbortedForTheWholeTimeLimitIsRefused() {
    SimulatedThread blocked =
        ran(b.thread().lock(two.lock()).write(two.field()).write(two.neighbour()));
    commitUndecidedOn(1, writerOfBoth(a));
    die(a);
    sim.excuses.excuseStrandedPart();
    waits(blocked.unlock(two.lock()));
    sim.world.runFor(31 * SECOND);

    assertThat(fails(blocked, BatchRefusedException.class))
        .hasMessageContaining("gave up on each attempt");
  }

  @Test
  @ExpectedToFail(
      value = "reader-keeps-healthy-lock: the lock keeps what its last holder depended on",
      withExceptions = AssertionError.class)
  void aLockPassesOnOnceAThreadThatOnlyReadTheAbsentStripeUnderItHasFailed() {
    try {
      succeeds(a.thread().increment(one.field()).increment(two.field()));
      stripeOneLosesPower();
      waits(a.thread().increment(two.field()));
      SimulatedThread reader = a.thread().lock(one.lock()).readLocked(two.field());
      waits(reader.unlock(one.lock()));
      sim.world.runFor(31 * SECOND);
      fails(reader, HeapException.class);

      isServed(b.thread().increment(one.field()));
    } finally {
      beginPlainly(); // A story that stops halfway cannot be audited.
    }
  }

  @Test
  void itDoesIfThatThreadCameAfterTheStripeFellSilent() {
    succeeds(a.thread().increment(one.field()).increment(two.field()));
    stripeOneLosesPower();
    waits(a.thread().increment(two.field()));
    sim.world.runFor(SECOND);
    SimulatedThread reader = a.thread().lock(one.lock()).readLocked(two.field());
    waits(reader.unlock(one.lock()));
    sim.world.runFor(31 * SECOND);
    fails(reader, HeapException.class);

    isServed(b.thread().increment(one.field()));
  }

  private void expireOnStripeZero(SimulatedNode node) {
    Faults.Fault cut = sim.faults.cutOff(node, 0);
    sim.world.runFor(4 * SECOND);
    cut.heal();
    until("expired", node, 0);
    until("welcome", node, 0);
  }

  /** Leaves a part of {@code b} undecided on stripe 0, and a batch of {@code a} behind it. */
  private void holdBackABatchOfA() {
    begin(TWO_STRIPES.withGroups(4));
    c = join("c");
    HeapLayout.Group three = sim.layout.groups.get(2); // Its lock has the neighbour of two.
    SimulatedThread blocked = ran(a.thread().lock(three.lock()).write(three.field()));
    SimulatedThread stranded = ran(b.thread().lock(two.lock()).write(two.neighbour()));
    stripeOneLosesPower();
    waits(stranded.unlock(two.lock()));
    waits(blocked.unlock(three.lock()));
    succeeds(c.thread().read(one.detail()));
  }

  /** Unlike a kill, this closes no connection, so nodes notice it only when a ping goes unheard. */
  private void stripeOneLosesPower() {
    stripe(1).servers.forEach(server -> sim.faults.stop(server, FakeProcess.Death.POWER_LOSS));
    stripe(1).servers.forEach(server -> sim.faults.cut(server, sim.nodes, true, true));
  }

  private void isServed(SimulatedThread thread) {
    sim.world.runFor(AMPLE_NANOS);
    assertThat(thread.isIdle()).as("%s needs only stripe 0, and is served", thread).isTrue();
    succeeds(thread);
  }
}
