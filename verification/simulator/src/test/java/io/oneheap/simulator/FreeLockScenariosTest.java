package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Patience;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Caller;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.world.FakeProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A thread of {@code a} is behind an unsaved batch through lock {@code two}. It takes lock {@code
 * one} inside that, and its release of {@code one} returns. No thread holds or awaits {@code one}
 * now, so {@code tryLock} on another node must get it, as in one JVM. It may wait for the save.
 */
class FreeLockScenariosTest extends StripesStory {
  private Runnable save;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLockThatItsReaderHasLeftIsFree(int stripes) {
    begin(Setup.PLAIN.withGroups(2).withStripes(stripes));
    SimulatedThread outer = behindAnUnsavedBatch();
    succeeds(outer.readLocked(one.field()));

    isTakenByATry(outer);
  }

  @Test
  void aWriteLockThatWasLeftUnchangedIsFree() {
    SimulatedThread outer = behindAnUnsavedBatch();
    succeeds(outer.failToChange(one.field()));

    isTakenByATry(outer);
  }

  @Test
  void aTryOutwaitsFailoversThatEachAwaitADeadNode() {
    sim.faults.kill(b, FakeProcess.Death.KILL);
    SimulatedThread trier = a.thread();
    for (int i = 0; i < 8; i++) {
      Faults.Fault death = sim.faults.kill(sim.active());
      sim.world.runFor(SECOND);
      death.heal();
      if (i == 0) {
        trier.tryLock(
            one.lock(), Mode.WRITE, Caller.Patience.FOR_MESSAGES, () -> trier.write(one.field()));
      }
      sim.world.runFor(SECOND);
    }

    succeeds(trier);
    heapHas(one.field(), 1);
  }

  @Test
  void aTryOutwaitsAShortCutBetweenTheLastHolderAndAnotherStripe() {
    isTakenByATryAfterACutOf(2 * SECOND);
  }

  @Test
  void andALongOne() {
    isTakenByATryAfterACutOf(12 * SECOND);
  }

  @Test
  void evenOnePastTheTimeLimit() {
    begin(TWO_STRIPES.withTimeLimit(11 * SECOND));
    isTakenByATryAfterACutOf(14 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void butATimedTryGivesUp(long limitNanos) {
    SimulatedThread outer = behindAnUnsavedBatch();
    Faults.Fault cut = leaveAndBeCutOff(outer);
    Strand trier = b.core.newStrand(() -> {});
    trier.stall.patience = new Patience(trier, 1, 0, limitNanos, true);
    Handle lock = b.handle(one.lock());

    assertThat(b.core.acquireUnlessUsed(trier, lock, Mode.WRITE)).isNull();
    sim.world.runFor(12 * SECOND);
    assertThat(b.core.acquireUnlessUsed(trier, lock, Mode.WRITE)).isFalse();

    cut.heal();
    sim.finish(outer.unlock(two.lock()));
  }

  private Faults.Fault leaveAndBeCutOff(SimulatedThread outer) {
    succeeds(outer.readLocked(one.field()));
    Faults.Fault cut = sim.faults.cutOff(a, 1);
    save.run();
    return cut;
  }

  private void isTakenByATryAfterACutOf(long nanos) {
    SimulatedThread outer = behindAnUnsavedBatch();
    Faults.Fault cut = leaveAndBeCutOff(outer);

    boolean[] taken = {false};
    SimulatedThread trier = b.thread();
    trier.tryLock(one.lock(), Mode.WRITE, Caller.Patience.FOR_MESSAGES, () -> taken[0] = true);
    sim.world.runFor(nanos);
    cut.heal();
    sim.finish(trier, outer.unlock(two.lock()));
    assertThat(taken[0]).as("tryLock took a lock that no thread held").isTrue();
  }

  @Test
  void threadsThatOnlyWaitCostATickNothingAndOperatorsStillSeeThem() {
    SimulatedThread holder = ran(a.thread().lock(one.lock()));
    SimulatedThread waiter = waitsFor(one, a.thread().increment(one.field()));
    aWhile();

    assertThat(a.core.occupants().strands()).hasSize(1);
    assertThat(a.core.occupants().sightings()).hasSize(2);
    succeeds(holder.unlock(one.lock()), waiter);
  }

  private SimulatedThread behindAnUnsavedBatch() {
    SimulatedThread author = ran(a.thread().lock(two.lock()).write(two.detail()));
    save = holdSaves(sim.stripeOf(two.lock()).index);
    waits(author.unlock(two.lock()));
    return ran(a.thread().lock(two.lock()));
  }

  private void isTakenByATry(SimulatedThread outer) {
    boolean[] taken = {false};
    SimulatedThread trier = b.thread();
    trier.tryLock(one.lock(), Mode.WRITE, Caller.Patience.FOR_MESSAGES, () -> taken[0] = true);
    try {
      aWhile();
    } finally {
      save.run();
      outer.unlock(two.lock());
    }
    succeeds(trier, outer);
    assertThat(taken[0]).as("tryLock took a lock that no thread held").isTrue();
  }
}
