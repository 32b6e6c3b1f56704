package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Caller;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.world.FakeProcess;
import io.oneheap.stripe.settings.ServerSettings;
import org.junit.jupiter.api.Test;

/** When a grant may leave a node, and what becomes of a node whose lease lapses or expires. */
class GrantScenariosTest extends Story {
  @Test // L-outer
  void aLockStaysUntilWhatAnInnerReleasePublishedIsSaved() {
    Runnable save = holdSaves();
    var writer = a.thread().lock(one.lock()).lock(two.lock()).write(one.field());
    waits(writer.unlock(two.lock()).unlock(one.lock()));
    var reader = waitsFor(one, b.thread().readLocked(one.field()));
    save.run();

    sees(reader, one.field(), 1);
  }

  @Test // L-return
  void aLockStaysWhileAReleaseThatOnlyReadWaitsForABatch() {
    Runnable save = holdSaves();
    waits(a.thread().increment(one.field()));
    waits(a.thread().lock(two.lock()).readLocked(one.field()).unlock(two.lock()));
    var reader = waitsFor(two, b.thread().lock(two.lock()).read(one.field()).unlock(two.lock()));
    save.run();

    sees(reader, one.field(), 1);
  }

  @Test // L-ridestamp
  void aReturnThatRidesBehindABatchBringsThatBatchToTheNextHolder() {
    var reader = ran(b.thread().read(one.detail()));
    Runnable save = holdSaves();
    waits(a.thread().increment(one.detail()));
    waitsFor(one, reader.readLocked(one.detail()));
    assertThat(sim.trace.count("giveBack")).isEqualTo(1);
    save.run();

    sees(reader, one.detail(), 1);
  }

  @Test // L-riderefused
  void aLockDoesNotPassBehindARefusalThatANewActiveCouldOverturn() {
    beginWithAFullStore();
    sim.stripes.get(0).capacityBytes = Setup.ROOMY;
    for (SimulatedServer mirror : sim.mirrors()) {
      sim.faults.kill(mirror).heal();
      sim.awaitAllInStep();
    }
    cutActiveFromMirrors();
    var writer = waits(grow(a.thread().lock(one.lock()), one).unlock(one.lock()));
    var reader = waitsFor(one, b.thread().readLocked(one.link()));
    failOver();

    succeeds(writer);
    sees(reader, one.link(), 1);
  }

  @Test // L-crossing
  void returningAReadGrantDoesNotCancelTheWriteGrantThatCrossedIt() {
    var upgrader = ran(a.thread().readLocked(one.field()));
    Faults.Fault late = holdMessagesTo(a);
    waitsFor(one, b.thread().lock(one.lock())); // Sends a the recall.
    sim.faults.kill(b, FakeProcess.Death.KILL);
    waitsFor(one, upgrader.lock(one.lock()));
    late.heal();
    succeeds(upgrader);
    assertThat(sim.trace.count("giveBack")).isEqualTo(1);

    var rival = waitsFor(one, join("c").thread().increment(one.field()));
    succeeds(upgrader.write(one.field()).unlock(one.lock()), rival);
    heapHas(one.field(), 2);
  }

  @Test // L-join
  void aNodeGetsNoLockUntilItsJoinIsSaved() {
    cutActiveFromMirrors();
    var newcomer = waitsFor(one, sim.node("c").thread().increment(one.field()));
    assertThat(sim.trace.count("grant")).isZero();
    failOver();

    succeeds(newcomer, a.thread().increment(one.field()));
    heapHas(one.field(), 2);
  }

  @Test // L-timeout
  void afterAnUnknownOutcomeTheThreadsReadsWaitForIt() {
    var writer = giveUpOnASavedBatch();
    waits(writer.read(one.field()));
    sim.faults.healAll();

    sees(writer, one.field(), 1);
  }

  @Test // L-owed
  void afterAnUnknownOutcomeTheThreadsNextReleaseWaitsForIt() {
    var writer = giveUpOnASavedBatch();
    waitsFor(two, writer.increment(two.field()));
    sim.faults.healAll();
    succeeds(writer);

    sees(b.thread().readLocked(two.field()).read(one.field()), one.field(), 1);
  }

  @Test // L-expiring
  void aNodeIsIgnoredFromTheMomentThatItsExpiryIsLogged() {
    var holder = ran(a.thread().lock(one.lock()).write(one.field()));
    var next = waitsFor(one, b.thread().readLocked(one.field()));
    Faults.Fault late = holdMessagesFrom(a);
    waits(holder.unlock(one.lock())); // The batch, and the return behind it.
    Faults.Fault pause = sim.faults.pause(a);
    sim.await("the expiry", () -> lines.get(lines.size() - 1).contains("has expired"));
    Runnable save = holdSaves();
    late.heal();
    waitsFor(one, next);
    save.run();
    pause.heal();

    sees(next, one.field(), 0);
    fails(holder, LeaseExpiredException.class);
  }

  @Test // L-readonly
  void aReleaseThatOnlyReadStillOrdersTheNextHolderIfItsNodeExpires() {
    var next = ran(b.thread().read(two.detail()));
    succeeds(join("c").thread().increment(two.detail()));
    sees(a.thread().lock(one.lock()).read(two.detail()).unlock(one.lock()), two.detail(), 1);
    sim.faults.kill(a, FakeProcess.Death.POWER_LOSS);

    sees(next.lock(one.lock()).read(two.detail()).unlock(one.lock()), two.detail(), 1);
  }

  @Test // L-rejoin
  void aNodeThatRejoinsTrustsNoneOfItsCopies() {
    var reader = ran(a.thread().readLocked(one.detail()));
    Faults.Fault cut = sim.faults.cutOff(a);
    succeeds(b.thread().increment(one.detail()));
    cut.heal();
    sim.await("a to rejoin", () -> a.incarnation() == 1 && a.hasLease());

    sees(reader.read(one.detail()), one.detail(), 1);
  }

  @Test
  void theTokenOfAnObjectThatWasNeverSharedDoesNotFallAfterAnExpiry() {
    SimulatedNode forgetful = sim.node("forgetful", 0);
    long lock = forgetful.newObject(null).lock;
    var holder = ran(forgetful.thread().lock(lock));
    var next = waits(forgetful.thread().lock(lock).unlock(lock));
    Faults.Fault cut = sim.faults.cutOff(forgetful);
    sim.world.runFor(2 * ServerSettings.LEASE_NANOS);
    cut.heal();
    fails(holder.unlock(lock), LeaseExpiredException.class);
    succeeds(next);
    aWhile(); // The idle grant is evicted, so the next holder starts afresh.

    succeeds(next.lock(lock).unlock(lock));
  }

  @Test
  void aNodeThatMissedARefusalAndThenExpiredStillHearsOfTheRefusal() {
    beginWithAFullStore();
    var writer = ran(grow(a.thread().lock(one.lock()), one));
    holdMessagesTo(a);
    waits(writer.unlock(one.lock()));
    Faults.Fault frozen = sim.faults.pause(a);
    a.lastWire().lose();
    succeeds(b.thread().increment(one.field()));
    frozen.heal();

    fails(writer, BatchRefusedException.class);
  }

  @Test
  void aThreadThatWaitsOnlyForMessagesGivesUpWhenALocalReaderSlipsIn() {
    succeeds(a.thread().readLocked(one.field()));
    Faults.Fault slow = holdMessagesTo(a);
    var prober = a.thread();
    waits(prober.tryLock(one.lock(), Mode.WRITE, Caller.Patience.FOR_MESSAGES, () -> {}));
    var reader = ran(a.thread().lock(one.lock(), Mode.READ));
    slow.heal();

    succeeds(prober);
    assertThat(sim.trace.count("thread finds a lock in use")).isEqualTo(1);
    succeeds(reader.unlock(one.lock()));
  }

  private SimulatedThread giveUpOnASavedBatch() {
    begin(Setup.PLAIN.withTimeLimit(1500 * MILLISECOND));
    var writer = ran(a.thread().increment(two.detail()).lock(one.lock()).write(one.field()));
    sim.faults.cut(a, sim.servers, false, true);
    fails(writer.unlock(one.lock()), OutcomeUnknownException.class);
    return writer;
  }
}
