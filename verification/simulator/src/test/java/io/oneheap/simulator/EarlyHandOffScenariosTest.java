package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.workload.TillWorker;
import io.oneheap.simulator.world.FakeProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Lock {@code one} passes from a writer on {@code a} to an heir on {@code b}, while the writer's
 * batch is in the memory of two servers and on no disk.
 */
class EarlyHandOffScenariosTest extends Story {
  SimulatedNode c;
  SimulatedThread writer;
  SimulatedThread heir;

  void queue() {
    queue(() -> writer = a.thread().lock(one.lock()), () -> heir = b.thread().lock(one.lock()));
  }

  /** Queues the two behind a third node, so that the writer's grant is recalled as it comes. */
  private void queue(Runnable writerAsks, Runnable heirAsks) {
    c = join("c");
    SimulatedThread first = ran(c.thread().lock(one.lock()));
    writerAsks.run();
    aWhile();
    heirAsks.run();
    aWhile();
    succeeds(first.unlock(one.lock()));
    aWhile();
  }

  /** Has the writer change a cell and leave. Nothing is forced until the result is run. */
  Runnable handOff(LockedCell cell) {
    queue();
    ran(writer.write(cell));
    Runnable save = jamDisks();
    waits(writer.unlock(one.lock()));
    assertThat(heir.holds(one.lock())).as("the heir has the lock").isTrue();
    return save;
  }

  Runnable jamDisks() {
    List<Faults.Fault> jams = servers().stream().map(sim.faults::jamDisk).toList();
    return () -> jams.forEach(Faults.Fault::heal);
  }

  private List<SimulatedServer> servers() {
    return sim.stripes.get(0).servers;
  }

  /** No write that was under way reaches a disk. */
  void cutPower() {
    for (SimulatedServer server : servers()) {
      server.backUp();
      sim.faults.damage(server, "loses power", files -> files.rollBackTo(server.lastBackup()));
    }
    sim.faults.healAll();
  }

  @Test
  void onlyTheNextHolderSeesTheBatchAndNoReleaseReturnsAheadOfItsSave() {
    Runnable save = handOff(one.field());

    sees(heir.read(one.field()), one.field(), 1);
    sees(c.thread().read(one.field()), one.field(), 0);
    var unlocked = waits(b.thread().read(one.field()));
    waits(heir.unlock(one.lock()));
    waits(writer);
    save.run();

    succeeds(writer, heir, unlocked);
  }

  @Test
  void anHeirResizesAnInheritedListAndPassesBothBatchesOn() {
    queue();
    var third = waitsFor(one, c.thread().lock(one.lock()));
    ran(writer.write(one.list()));
    Runnable save = jamDisks();
    writer.unlock(one.lock());
    heir.write(one.list()).unlock(one.lock());
    aWhile();

    assertThat(third.holds(one.lock())).isTrue();
    sees(third.read(one.list()), one.list(), 2);
    save.run();
    succeeds(writer, heir, third.write(one.list()).unlock(one.lock()));
    heapHas(one.list(), 3);
  }

  @Test
  void anHeirReadsAnObjectThatTheBatchCreates() {
    queue();
    LockedCell made = a.newObject(null);
    ran(writer.link(one.link(), made));
    Runnable save = jamDisks();
    waits(writer.unlock(one.lock()));

    heir.read(one.link()).read(made);
    aWhile();
    assertThat(heir.isIdle()).as("the heir has read it").isTrue();
    save.run();
    succeeds(writer, heir.unlock(one.lock()));
  }

  @Test
  void theSaveCostsAnHeirNoFetch() {
    Runnable save = handOff(one.field());
    save.run();
    succeeds(writer);
    aWhile();
    long faults = b.core.statistics().faults();

    sees(heir.read(one.field()).unlock(one.lock()), one.field(), 1);

    assertThat(b.core.statistics().faults()).isEqualTo(faults);
  }

  @Test
  void aBatchThatOnlyTheActiveHasIsShownToNobody() {
    queue();
    ran(writer.write(one.field()));
    cutActiveFromMirrors();
    waits(writer.unlock(one.lock()));

    waitsFor(one, heir);
    assertThat(sim.trace.count("grantIsNear")).isOne();
    assertThat(b.handle(one.lock()).hasGoodCopy()).as("the saved copy is there").isTrue();
    failOver();
    sees(heir.read(one.field()).unlock(one.lock()), one.field(), 1);
  }

  @Test
  void theDeathOfTheActiveAndOfTheWriterFailsNoHeir() {
    Runnable save = handOff(one.field());
    waits(heir.write(one.field()).unlock(one.lock()));

    sim.faults.kill(a, FakeProcess.Death.POWER_LOSS);
    sim.faults.stop(sim.active(), FakeProcess.Death.POWER_LOSS);
    save.run();

    succeeds(heir);
    heapHas(one.field(), 2);
  }

  @Test
  void aSectionThatSawABatchWhichAPowerCutHasLostThrows() {
    handOff(one.field());
    waits(heir.write(one.field()).unlock(one.lock()));
    sim.faults.kill(a, FakeProcess.Death.POWER_LOSS);

    cutPower();

    assertThat(fails(heir, LeaseExpiredException.class)).hasMessageContaining("lost a batch");
    heapHas(one.field(), 0);
  }

  @Test
  void anAtomicBodyThatSawOneSaysThatNothingIsSaved() {
    handOff(one.field());
    heir.atomically(true, () -> heir.write(one.field()).increment(two.field()));
    waits(heir.unlock(one.lock()));
    sim.faults.kill(a, FakeProcess.Death.POWER_LOSS);

    cutPower();

    sim.finish(heir);
    assertThat(heir.failures).isNotEmpty().hasOnlyElementsOfType(LeaseExpiredException.class);
    heapHas(one.field(), 0);
    heapHas(two.field(), 0);
  }

  @Test
  void aPowerCutAfterTheSaveFailsNoHeirThatHasYetToHearOfIt() {
    Runnable save = handOff(one.field());
    waits(heir.write(one.field()).unlock(one.lock()));
    holdMessagesTo(b);
    save.run();
    succeeds(writer);

    b.lastWire().lose();
    cutPower();

    succeeds(heir);
    assertThat(b.incarnation()).as("expiries").isZero();
    heapHas(one.field(), 2);
  }

  @Test
  void anHeirThatExpiresUnheardIsToldThatItsBatchIsSaved() {
    Runnable save = handOff(one.field());
    waits(heir.write(one.field()).unlock(one.lock()));
    Faults.Fault cut = sim.faults.cutOff(b);
    save.run();
    sim.world.runFor(5 * SECOND);

    b.lastWire().lose();
    cut.heal();

    succeeds(heir);
  }

  @Test
  void aLockThatAnHeirLeavesUnchangedStaysUntilTheBatchIsSaved() {
    HeapLayout.Group inner = sim.layout.groups.get(2);
    succeeds(b.thread().increment(inner.field()));
    Runnable save = handOff(one.field());
    waits(heir.read(one.field()).lock(inner.lock()).unlock(inner.lock()));

    var next = waitsFor(inner, c.thread().lock(inner.lock()));
    save.run();
    sees(next.read(one.field()).unlock(inner.lock()), one.field(), 1);
    succeeds(heir.unlock(one.lock()));
  }

  @Test
  void anHeirWithAnUnsavedChangeToTheSameObjectWaitsForTheSave() {
    HeapLayout.Group other = sim.layout.groups.get(2); // Its neighbour is in the object of one.
    var local = ran(b.thread().lock(other.lock()).write(other.neighbour()));
    queue();
    ran(writer.write(one.field()));
    Runnable save = jamDisks();
    Faults.Fault late = holdMessagesTo(b);
    waits(writer.unlock(one.lock()));
    waits(local.unlock(other.lock()));
    late.heal();

    waitsFor(one, heir);
    save.run();
    sees(heir.read(one.field()).unlock(one.lock()), one.field(), 1);
  }

  @Test
  void aBatchBehindAnotherChangeToItsObjectIsNotShown() {
    HeapLayout.Group other = sim.layout.groups.get(2);
    queue();
    var rival = ran(c.thread().lock(other.lock()).write(other.neighbour()));
    ran(writer.write(one.field()));
    Runnable save = jamDisks();
    waits(rival.unlock(other.lock()));
    waits(writer.unlock(one.lock()));

    waitsFor(one, heir);
    save.run();
    sees(heir.read(one.field()).unlock(one.lock()), one.field(), 1);
  }

  @Test
  void aBatchThatTheStripeWillRefuseIsNotShown() {
    Adder slow = new Adder(a);
    queue(() -> slow.lock(one.lock()).read().addOne(), () -> heir = b.thread().lock(one.lock()));
    Faults.Fault late = holdMessagesTo(a);
    long wrongLock = sim.layout.groups.get(2).lock();
    new Adder(c).lock(wrongLock).read().addOne().unlock(wrongLock);
    aWhile();
    Runnable save = jamDisks();
    slow.unlock(one.lock());
    aWhile();
    late.heal();

    waitsFor(one, heir);
    save.run();
    succeeds(heir.unlock(one.lock()));
    aWhile();
    assertThat(slow.failures).singleElement().isInstanceOf(BatchRefusedException.class);
  }

  @Test
  void anUnsharedLockExcusesNoWriteOverAnInheritedChange() {
    Adder rival = new Adder(a);
    Adder service = new Adder(b);
    service.strand.reads.early.locks.entered();
    queue(() -> rival.lock(one.lock()).read().addOne(), () -> service.read().lock(one.lock()));
    Runnable save = jamDisks();

    rival.unlock(one.lock());
    service.addOne().unlock(one.lock());
    aWhile();

    assertThat(service.failures).first().isInstanceOf(BatchRefusedException.class);
    service.strand.reads.early.locks.exited();
    save.run();
  }

  /** Counts in the slot that no lock guards. */
  private final class Adder extends TillWorker {
    final List<HeapException> failures = new ArrayList<>();

    private final SimulatedNode home;
    private final Handle counter;
    private int seen;

    Adder(SimulatedNode node) {
      super(sim, node, sim.tills);
      home = node;
      counter = node.handle(sim.layout.racedList);
    }

    Adder lock(long lock) {
      steps.add(() -> core.acquire(strand, home.handle(lock), Mode.WRITE));
      return this;
    }

    void unlock(long lock) {
      steps.add(() -> core.release(strand, home.handle(lock)));
    }

    Adder read() {
      await(
          () -> calls.read(strand, counter, 0),
          version -> seen = version.get(0) instanceof Integer count ? count : 0);
      return this;
    }

    Adder addOne() {
      steps.add(() -> core.set(strand, counter, 0, seen + 1));
      return this;
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      failures.add(failure);
      if (strand.holds(home.handle(one.lock()))) {
        unlock(one.lock());
      }
    }
  }
}
