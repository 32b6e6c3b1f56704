package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Partitions;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.faults.SimulatedOperator;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.workload.Train;
import io.oneheap.simulator.workload.Traveller;
import io.oneheap.simulator.world.FakeDirectory;
import io.oneheap.simulator.world.FakeProcess;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Which locks a new active gives out while node {@code b} is missing. */
class KnownGrantScenariosTest extends Story {
  private static final Predicate<String> AWAITS_A_NODE = line -> line.contains("to check in");

  @Test
  void aMissingNodeHoldsUpOnlyItsOwnLock() {
    var missing = ran(b.thread().lock(two.lock()));
    awaitExactList();
    failOverWithout(b);

    goesOnAtOnce(a.thread().increment(one.field()));
    waitsUntilItIsBack(missing, two.lock());
  }

  @Test
  void aSwitchoverAndTheFailoverAfterItKeepTheList() {
    var missing = ran(b.thread().lock(two.lock()));
    awaitExactList();
    sim.faults.cutOff(b);
    SimulatedOperator.switchOver(sim, -1);
    until("welcome", a);
    goesOnAtOnce(a.thread().increment(one.field()));
    failOver();

    goesOnAtOnce(a.thread().increment(sim.layout.groups.get(2).field()));
    waitsUntilItIsBack(missing, two.lock());
  }

  @Test
  void aSpeculationNeedNotWaitForTheMissingNode() {
    sim.train.open(false);
    book(b, 1);
    book(a, 0);
    awaitExactList();
    failOverWithout(b);
    until("welcome", a);
    long before = a.core.statistics().sectionsSpeculated();

    book(a, 0);
    assertThat(a.core.statistics().sectionsSpeculated()).isEqualTo(before + 1);
    assertThatANodeIsMissing();
    sim.faults.healAll();
  }

  @Test
  void aGrantLeavesOnlyOnceAMirrorHasItsEntry() {
    awaitExactList();
    cutActiveFromMirrors();
    takesNoLockAlongThroughAFailover();
  }

  @Test
  void soDoesOneWhoseEntryIsBeingStruckOff() {
    awaitExactList();
    succeeds(b.thread().increment(one.field()));
    SimulatedNode passing = join("passing");
    succeeds(passing.thread().increment(one.field()));
    sim.dismiss(passing);
    sim.world.runFor(400 * MILLISECOND);
    sim.faults.jamDisk(sim.active()); // The mirrors will have the strike, and it is never saved.
    sim.world.runFor(700 * MILLISECOND);
    cutActiveFromMirrors();
    takesNoLockAlongThroughAFailover();
  }

  private void takesNoLockAlongThroughAFailover() {
    var early = b.thread().lock(one.lock());
    aWhile();
    failOverWithout(b);
    goesOnAtOnce(a.thread().increment(one.field()));
    sim.faults.healAll();
    succeeds(early.unlock(one.lock()));
  }

  @Test
  void aCreatorIsListedAheadOfTheBatchThatSharesItsObject() {
    awaitExactList();
    LockedCell made = b.newObject(null);
    var sharer = ran(b.thread().lock(one.lock()));
    var creator = ran(b.thread().lock(made.lock));
    succeeds(sharer.link(one.link(), made).unlock(one.lock()));
    failOverWithout(b);

    waitsUntilItIsBack(creator, made.lock);
  }

  @Test
  void soIsOneWhoseClaimComesInACheckIn() {
    awaitExactList();
    LockedCell made = b.newObject(null);
    var sharer = ran(b.thread().lock(one.lock()));
    holdMessagesFrom(b);
    var creator = ran(b.thread().lock(made.lock));
    waits(sharer.link(one.link(), made).unlock(one.lock()));
    b.lastWire().lose();
    succeeds(sharer);
    failOverWithout(b);

    waitsUntilItIsBack(creator, made.lock);
  }

  @Test
  void aCreatorKeepsItsLockUntilTheObjectIsSaved() {
    SimulatedNode passing = join("passing");
    awaitExactList();
    LockedCell made = b.newObject(null);
    var sharer = ran(b.thread().lock(one.lock()).read(one.detail()).read(one.link()));
    cutActiveFromMirrors();
    succeeds(b.thread().readLocked(made));
    sharer.link(one.link(), made).pad(one.detail(), Limits.FRAME_TARGET_BYTES);
    waits(sharer.unlock(one.lock()));
    var writer = waits(b.thread().increment(made));
    // This stands for the recall of an idle grant by a stripe that has too many.
    passing.execute(() -> passing.core.request(passing.handle(made.lock), Mode.WRITE));
    aWhile();
    sim.faults.kill(passing, FakeProcess.Death.KILL);
    // Only the frame with the creation reaches the new active.
    sim.cues.atNext(
        "batch", b, () -> sim.cues.atNext("batch", b, () -> b.lastWire().toServer.hold()));
    failOver();
    until("welcome", a);

    var rival = a.thread().increment(made);
    sim.world.runFor(200 * MILLISECOND);
    b.lastWire().resume();
    succeeds(sharer, writer, rival);
    heapHas(made, 2);
  }

  @Test
  void aServerThatLoadedASnapshotHasTheList() {
    var missing = ran(b.thread().lock(two.lock()));
    awaitExactList();
    for (SimulatedServer mirror : sim.mirrors()) {
      long loaded = sim.trace.count("snapshots loaded");
      for (int i = 0; i < 200; i++) {
        succeeds(a.thread().lock(one.lock()).pad(one.detail(), 1000).unlock(one.lock()));
      }
      sim.faults.damage(mirror, "emptied", FakeDirectory::wipe).heal();
      sim.awaitAllInStep();
      assertThat(sim.trace.count("snapshots loaded")).isGreaterThan(loaded);
    }
    failOverWithout(b);

    goesOnAtOnce(a.thread().increment(sim.layout.groups.get(2).field()));
    waitsUntilItIsBack(missing, two.lock());
  }

  @Test
  void aNodeThatTakesManyFreeLocksWaitsForNoEntryOfTheirKind() {
    awaitExactList();
    List<Handle> locks = new Random(1).longs(200).map(Ids::named).mapToObj(b::handle).toList();
    b.execute(() -> locks.forEach(lock -> b.core.request(lock, Mode.WRITE)));
    aWhile();
    cutActiveFromMirrors();
    long unlisted = Ids.named(7);
    var missing = ran(b.thread().lock(unlisted));
    failOverWithout(b);

    goesOnAtOnce(a.thread().increment(one.field()));
    waitsUntilItIsBack(missing, unlisted);
  }

  @Test
  void aVoteOfAllThreeMayHaveLostAnEntry() {
    var missing = takeALockThatNoDiskKnowsOf();
    until("welcome", a);

    waitsUntilItIsBack(missing, one.lock());
  }

  @Test
  void thatDoubtOutlastsTheNextFailover() {
    var missing = takeALockThatNoDiskKnowsOf();
    until("welcome", a);
    sim.awaitAllInStep();
    failOver();

    waitsUntilItIsBack(missing, one.lock());
  }

  @Test
  void aViewThatDiesBeforeItLogsItsDoubtIsNotTrusted() {
    var missing = takeALockThatNoDiskKnowsOf();
    sim.await("a new active", () -> sim.active().isAlive() && sim.active().status().isActive());
    SimulatedServer first = sim.active();
    sim.faults.cut(first, sim.mirrors(), true, false);
    sim.poll("the next", () -> sim.active() != first && sim.active().status().isActive());

    waitsUntilItIsBack(missing, one.lock());
  }

  private SimulatedThread takeALockThatNoDiskKnowsOf() {
    awaitExactList();
    List<Faults.Fault> faults = sim.servers.stream().map(sim.faults::jamDisk).toList();
    waits(a.thread().increment(two.field())); // The writes that are under way may yet end.
    var holder = ran(b.thread().lock(one.lock()));
    sim.faults.cutOff(b);
    List<Faults.Fault> outage =
        sim.servers.stream()
            .map(server -> sim.faults.stop(server, FakeProcess.Death.POWER_LOSS))
            .toList();
    faults.forEach(Faults.Fault::heal);
    outage.forEach(Faults.Fault::heal);
    return holder;
  }

  @Test
  void afterAMoveAMissingNodeHoldsUpOnlyItsOwnLock() {
    var missing = moveWithoutTheHolder();

    long free = Ids.inPartition(Ids.named(7), 0);
    succeeds(a.thread().lock(free).unlock(free));
    assertThat(sim.stripes.get(1).active().status().warnings()).anyMatch(AWAITS_A_NODE);
    waitsUntilItIsBack(missing, one.lock());
  }

  @Test
  void aTargetThatFailsOverStillAwaitsTheHolderOfAMovedLock() {
    var missing = moveWithoutTheHolder();
    failOver(sim.stripes.get(1));

    waitsUntilItIsBack(missing, one.lock());
  }

  private SimulatedThread moveWithoutTheHolder() {
    begin(StripesStory.TWO_STRIPES);
    var holder = ran(b.thread().lock(one.lock()));
    awaitExactList();
    sim.cues.atNext("ready", host -> sim.faults.cutOff(b, 1));
    SimulatedOperator.move(sim, sim.stripes.get(0), Partitions.parse("0"), 1, Integer.MAX_VALUE);
    sim.await("the move", () -> sim.owners.of(one.lock()) == 1);
    aWhile();
    return holder;
  }

  /** A node starts out listed for every lock. */
  private void awaitExactList() {
    sim.world.runFor(2 * SECOND);
  }

  private void failOverWithout(SimulatedNode node) {
    sim.faults.cutOff(node);
    failOver();
  }

  private void goesOnAtOnce(SimulatedThread thread) {
    succeeds(thread);
    assertThatANodeIsMissing();
  }

  private void assertThatANodeIsMissing() {
    assertThat(sim.active().status().warnings()).anyMatch(AWAITS_A_NODE);
  }

  private void waitsUntilItIsBack(SimulatedThread holder, long lock) {
    var rival = a.thread().lock(lock).unlock(lock);
    sim.world.runFor(200 * MILLISECOND);
    waits(rival);
    sim.faults.healAll();
    succeeds(holder.unlock(lock), rival);
  }

  private void book(SimulatedNode node, int cart) {
    Traveller traveller = sim.train.traveller(node);
    traveller.book(sim.train.newBooking(Train.CARTS.get(cart), cart));
    sim.await("a traveller", traveller::isIdle);
    assertThat(traveller.failures).isEmpty();
  }
}
