package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.world.FakeProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The stripes settle a batch whose node has died, between them and through their own failures. */
class ResolverScenariosTest extends StripesStory {
  @Test // M-R8ask
  void aBatchThatEveryStripeHasPreparedIsSaved() {
    var writer = writerOfBoth(a);
    holdMessagesTo(a, 0);
    holdMessagesTo(a, 1);
    waits(writer.unlock(one.lock()));

    die(a);

    bothHave(1);
  }

  @Test
  void aBatchThatOneStripeNeverGotIsDropped() {
    var writer = writerOfBoth(a);
    holdMessagesFrom(a, 1);
    waits(writer.unlock(one.lock()));

    die(a);

    bothHave(0);
  }

  @Test // M-R8refusal
  void aPartThatArrivesAfterTheQuestionIsRefusedEvenByANewActive() {
    var writer = writerOfBoth(a);
    holdMessagesFrom(a, 1);
    waits(writer.unlock(one.lock()));
    Faults.Fault late = holdMessagesTo(a, 0); // It has the vote, and will not hear of the abort.
    sees(b.thread().read(one.field()), one.field(), 0);

    failOver(1);
    aWhile();
    late.heal();

    succeeds(writer);
    bothHave(1);
  }

  @Test // L-forget, L-confirm
  void aStripeKeepsACommitWhileAnotherIsUndecided() {
    begin(TWO_STRIPES.withStripes(3));
    HeapLayout.Group three = sim.layout.groups.get(2);
    commitUndecidedOn(1, writerOfBoth(a));
    for (int i = 0; i < 3; i++) { // These confirm, and say what is done.
      succeeds(a.thread().increment(three.field(), three.neighbour()));
    }

    die(a);
    sim.world.runFor(40 * SECOND);
    sim.faults.healAll();

    bothHave(1);
  }

  @Test
  void anExpiryOnOneStripeDoesNotMakeTheOthersForgetACommit() {
    begin(TWO_STRIPES.withStripes(3));
    HeapLayout.Group three = sim.layout.groups.get(2);
    commitUndecidedOn(1, writerOfBoth(a));
    Faults.Fault cut = sim.faults.cutOff(a, 1);
    sim.world.runFor(4 * SECOND);
    a.lastWire(1).lose();
    cut.heal();
    sim.world.runFor(SECOND);

    for (int i = 0; i < 3; i++) {
      succeeds(a.thread().increment(three.field(), three.neighbour()));
    }
    sim.faults.healAll();

    bothHave(1);
  }

  @Test // L-logparts, L-asof
  void anUndecidedPartHoldsUpItsLockThroughAnExpiryAndAFailover() {
    var reader = ran(b.thread().read(one.neighbour()));
    Runnable decide = commitUndecidedOn(0, ran(a.thread().lock(one.lock()).write(one.neighbour())));
    die(a);
    failOver(0);

    reader.readLocked(one.neighbour());
    sim.world.runFor(5 * SECOND);
    waitsFor(one, reader);
    decide.run();

    sees(reader, one.neighbour(), 1);
  }

  @Test // M-R6stamp
  void eachStripeThatAsksTakesTheHighestVote() {
    runAhead(one);
    var writer = writerOfBoth(a);
    var reader = b.thread();
    waits(reader.call(() -> reader.read(one.field()).sleep(SECOND).read(one.neighbour())));
    holdMessagesTo(a, 0);
    holdMessagesTo(a, 1);
    waits(writer.unlock(one.lock()));

    die(a);

    sees(reader, one.neighbour(), 0);
  }

  @Test // L-atlog
  void anOutcomeShowsOnlyOnceItIsSaved() {
    Runnable decide = commitUndecidedOn(1, writerOfBoth(a));
    var reader = waits(b.thread().read(one.neighbour()));
    Runnable save = holdSaves(1);

    decide.run();
    waits(reader);
    save.run();

    sees(reader, one.neighbour(), 1);
  }

  @Test // L-deposed, L-refusal
  void aDeposedActiveThatAsksAboutAForgottenCommitAbortsNothing() {
    commitUndecidedOn(1, writerOfBoth(a));
    var reader = waits(b.thread().read(one.neighbour()));
    SimulatedServer old = stripe(1).active();
    List<SimulatedServer> mirrors = stripe(1).mirrors();
    sim.faults.cut(b, mirrors, true, true);
    sim.faults.pause(old);
    sim.poll("a new active", () -> stripe(1).active() != old);
    for (int i = 0; i < 3; i++) {
      succeeds(a.thread().increment(one.detail(), one.neighbour()));
    }

    sim.faults.healAll();
    sim.faults.cut(old, mirrors, true, true);
    sim.faults.cut(b, mirrors, true, true);
    sim.world.runFor(400 * MILLISECOND);
    sim.faults.healAll();

    succeeds(reader);
    assertThat(reader.saw(one.neighbour())).isPositive();
    heapHas(one.field(), 1);
  }

  @Test
  void aSavedBatchSurvivesAPowerCutOnEveryStripeBeforeAnyOutcome() {
    var writer = writerOfBoth(a);
    sim.cues.atNext("prepared", a, 0, () -> holdMessagesFrom(a, 0));
    commitUndecidedOn(1, writer);
    die(a);

    sim.servers.forEach(server -> sim.faults.stop(server, FakeProcess.Death.POWER_LOSS));
    sim.faults.healAll();

    bothHave(1);
  }
}
