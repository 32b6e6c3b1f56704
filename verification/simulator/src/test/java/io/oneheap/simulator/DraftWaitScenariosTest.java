package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.UnshareableException;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.LockedCell;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only a block and its tasks see its unsaved writes. The node's other threads wait for them. */
class DraftWaitScenariosTest extends Story {
  @Test
  void aReaderWaitsForTheBlockAndThenForItsSave() {
    SimulatedThread block = drafting(one.field());
    SimulatedThread reader = waits(a.thread().read(one.field()));
    sees(b.thread().read(one.field()), one.field(), 0);
    Runnable save = holdSaves();
    waits(block.unlock(one.lock()));
    waits(reader);

    save.run();

    sees(reader, one.field(), 1);
    succeeds(block);
  }

  @Test
  void itDoesNotWaitForTheLocksNextHolderToo() {
    SimulatedThread block = drafting(one.field());
    SimulatedThread reader = waits(a.thread().read(one.field()));
    SimulatedThread next = waits(a.thread().lock(one.lock()).write(one.field()));

    succeeds(block.unlock(one.lock()), next);

    seesAtOnce(reader, one.field(), 1);
    succeeds(next.unlock(one.lock()));
  }

  @Test
  void itSeesNothingOfABlockThatIsUndone() {
    SimulatedThread block = ran(a.thread().lock(one.lock()));
    waits(block.atomically(false, () -> block.write(one.field()).sleep(SECOND / 2)));
    SimulatedThread reader = waits(a.thread().read(one.field()));

    succeeds(block.unlock(one.lock()));

    seesAtOnce(reader, one.field(), 0);
    sim.world.runFor(SECOND);
    succeeds(block.lock(one.lock()).write(one.field()));
    waits(reader.read(one.field())); // The thread's next block has a second of its own.
    succeeds(block.unlock(one.lock()), reader);
  }

  @Test
  void aLongBlockHoldsUpItsReadersForOneSecondInAll() {
    SimulatedThread block = drafting(one.field());
    SimulatedThread reader = a.thread().read(one.field());
    sim.world.runFor(SECOND * 9 / 10);
    waits(reader);
    sim.world.runFor(SECOND / 10);

    seesAtOnce(reader, one.field(), 0);
    seesAtOnce(a.thread().read(one.field()), one.field(), 0);
    succeeds(block.unlock(one.lock()));
  }

  @Test
  void aSignalledReaderWaitsLonger() {
    SimulatedThread reader = a.thread();
    SimulatedThread block = ran(drafting(one.field()).wake(reader));
    reader.read(one.field());
    sim.world.runFor(2 * SECOND);
    waits(reader);

    succeeds(block.unlock(one.lock()));

    sees(reader, one.field(), 1);
  }

  @Test
  void andThrowsIfTheBlockNeverEnds() {
    sim.excuses.excuseAwaitedReader();
    SimulatedThread reader = a.thread();
    SimulatedThread block = ran(drafting(one.field()).wake(reader));

    assertThat(fails(reader.read(one.field()), UnshareableException.class))
        .hasMessageContaining("may be waiting for this thread");

    succeeds(block.unlock(one.lock()));
    sees(reader.read(one.field()), one.field(), 1);
  }

  @Test
  void orAtOnceIfTheBlockWantsItsLock() {
    sim.excuses.excuseAwaitedReader();
    SimulatedThread reader = ran(a.thread().lock(two.lock()));
    SimulatedThread block = waits(drafting(one.detail()).wake(reader).lock(two.lock()));

    reader.read(one.detail());
    aWhile();

    assertThat(block.holds(two.lock())).isTrue();
    fails(reader, UnshareableException.class);
    succeeds(block.unlock(two.lock()).unlock(one.lock()));
  }

  @Test
  void anOutageDoesNotCountAgainstItsWait() {
    SimulatedThread reader = a.thread();
    SimulatedThread block = ran(drafting(one.field()).wake(reader));
    waits(reader.read(one.field()));
    List<Faults.Fault> deaths = sim.mirrors().stream().map(sim.faults::kill).toList();
    sim.world.runFor(8 * SECOND);
    waits(reader);

    deaths.forEach(Faults.Fault::heal);

    succeeds(block.unlock(one.lock()));
    sees(reader, one.field(), 1);
  }

  @Test
  void norDoesOneOfAStripeWhereTheBlockHasNoLock() {
    begin(StripesStory.TWO_STRIPES);
    SimulatedThread reader = a.thread();
    SimulatedThread block = ran(drafting(one.field()).wake(reader));
    waits(reader.read(one.field()));
    List<Faults.Fault> deaths =
        sim.stripes.get(1).mirrors().stream().map(sim.faults::kill).toList();
    sim.await("the lease to lapse", () -> !a.hasLease());
    block.read(two.field());
    sim.world.runFor(8 * SECOND);
    waits(block);
    waits(reader);

    deaths.forEach(Faults.Fault::heal);

    succeeds(block.unlock(one.lock()));
    sees(reader, one.field(), 1);
  }

  @Test
  void inADeadlockTheReaderWithNoSignalGivesWay() {
    SimulatedThread signalled = drafting(two.detail());
    SimulatedThread other = waits(drafting(one.detail()).wake(signalled).read(two.detail()));

    waits(signalled.read(one.detail()));

    seesAtOnce(other, two.detail(), 0);
    succeeds(other.unlock(one.lock()));
    sees(signalled.unlock(two.lock()), one.detail(), 1);
  }

  @Test
  void aWokenCallOpensItsMomentBehindTheBlock() {
    SimulatedThread reader = a.thread();
    SimulatedThread block = ran(drafting(one.field()).wake(reader));
    waits(reader.call(() -> reader.read(one.detail()).read(one.field())));

    succeeds(block.write(one.detail()).unlock(one.lock()));

    sees(reader, one.detail(), 1);
    sees(reader, one.field(), 1);
  }

  @Test
  void aWaitNeverEndsAMoment() {
    SimulatedThread block = drafting(one.field());
    SimulatedThread reader = a.thread();
    waits(reader.call(() -> reader.read(one.detail()).read(one.field())));

    succeeds(block.write(one.detail()).unlock(one.lock()));

    sees(reader, one.detail(), 0);
    sees(reader, one.field(), 0);
  }

  private SimulatedThread drafting(LockedCell cell) {
    return ran(a.thread().lock(cell.lock).write(cell));
  }

  private void seesAtOnce(SimulatedThread reader, LockedCell cell, int count) {
    aWhile();
    assertThat(reader.isIdle()).as("%s is done", reader).isTrue();
    sees(reader, cell, count);
  }
}
