package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.workload.TillWorker;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A part of node {@code b} stays undecided on the lock object of group {@code three}, on stripe 0.
 * A batch of node {@code a} on that object is turned away, and must take effect exactly once.
 */
class TurnedAwayScenariosTest extends StripesStory {
  private HeapLayout.Group three;
  private Runnable decide;

  @Override
  Setup plainSetup() {
    return TWO_STRIPES.withGroups(4);
  }

  @Override
  void begin(Setup setup) {
    super.begin(setup);
    three = sim.layout.groups.get(2);
  }

  @Test
  void itsNodesOtherBatchesPassIt() {
    SimulatedThread blocked = turnAwayABatch();

    succeeds(a.thread().increment(one.field()));
    waits(blocked);

    decide.run();
    succeeds(blocked);
    heapHas(three.field(), 1);
  }

  @Test
  void itIsNotSentAgainUntilThePartIsDecided() {
    SimulatedThread blocked = turnAwayABatch();
    long sent = sim.trace.count("batch");

    sim.world.runFor(SECOND);

    assertThat(sim.trace.count("batch")).isEqualTo(sent);
    decide.run();
    succeeds(blocked);
  }

  @Test
  void theBatchesBehindItFollowItWithoutAConflict() {
    followWithoutAConflict(() -> succeeds(a.thread().increment(one.field())));
  }

  @Test
  void theyDoSoHoweverManyBatchesHavePassedThem() {
    followWithoutAConflict(
        () -> {
          die(b); // Or it would connect again, and decide its part.
          for (int round = 0; round < 66; round++) {
            SimulatedThread[] busy = new SimulatedThread[50];
            for (int i = 0; i < 1000; i++) {
              busy[i % 50] = (i < 50 ? a.thread() : busy[i % 50]).increment(one.field());
            }
            succeeds(busy);
          }
        });
  }

  private void followWithoutAConflict(Runnable meanwhile) {
    SimulatedThread first = ran(a.thread().lock(three.lock()).write(three.list()));
    SimulatedThread blocked = a.thread().increment(three.list(), three.field());
    SimulatedThread behind = a.thread().increment(three.list());
    aWhile();
    Faults.Fault late = holdMessagesFrom(a, 0);
    waits(first.unlock(three.lock()));
    leaveAPartUndecided();
    late.heal();
    succeeds(first);
    sim.world.runFor(SECOND);
    SimulatedThread later = waits(a.thread().increment(three.list()));
    meanwhile.run();
    waits(blocked);

    decide.run();

    succeeds(blocked, behind, later);
    heapHas(three.list(), 4);
  }

  @Test
  void itsLockStaysOnItsNodeThroughAFailover() {
    SimulatedThread blocked = ran(a.thread().lock(three.lock()).write(three.field()));
    SimulatedThread next = waitsFor(three, join("c").thread().increment(three.detail()));
    leaveAPartUndecided();
    waits(blocked.unlock(three.lock()));
    sim.world.runFor(SECOND / 2);

    failOver(0);
    sim.world.runFor(SECOND / 2);

    waitsFor(three, next);
    decide.run();
    succeeds(blocked, next);
    heapHas(three.field(), 1);
  }

  /** The turn's last thread writes nothing, so no later batch would be refused along with it. */
  @Test
  void itsLockDoesNotPassOnEarlyBehindAnotherBatch() {
    SimulatedThread other = ran(a.thread().lock(one.lock()).write(one.field()));
    SimulatedThread first = ran(join("c").thread().lock(three.lock()));
    SimulatedThread blocked = waits(a.thread().increment(three.field()));
    SimulatedThread last = waits(a.thread().lock(three.lock()));
    SimulatedThread next = waits(join("d").thread().lock(three.lock()));
    Faults.Fault late = holdMessagesFrom(a, 0);
    succeeds(first.unlock(three.lock()), last);
    leaveAPartUndecided();
    sim.world.runFor(SECOND / 2);
    late.heal();
    sim.world.runFor(MILLISECOND / 10); // The refusal is not saved yet.
    Faults.Fault deaf = holdMessagesTo(a, 0);
    aWhile();

    Runnable save = holdSaves(0);
    waits(other.unlock(one.lock()));
    waits(last.lock(one.lock(), Mode.READ).unlock(one.lock()).unlock(three.lock()));
    deaf.heal();
    aWhile();
    save.run();
    decide.run();

    sees(next.read(three.field()).unlock(three.lock()), three.field(), 1);
    succeeds(blocked, last, other);
  }

  @Test
  void itTakesEffectOnceThoughBothOfItsResultsAreLost() {
    SimulatedThread blocked =
        ran(a.thread().lock(three.lock()).write(three.field()).write(three.list()));
    leaveAPartUndecided();
    sim.world.runFor(SECOND / 2);
    Faults.Fault deaf = holdMessagesTo(a, 0);
    waits(blocked.unlock(three.lock()));
    reconnect(a, 0);
    deaf.heal();
    aWhile();

    decide.run();
    until("batch", a, 0);
    holdMessagesTo(a, 0);
    aWhile();
    reconnect(a, 0);

    succeeds(blocked);
    heapHas(three.list(), 1);
  }

  @Test
  void itIsNotSentAgainOnceItsLockIsLost() {
    SimulatedThread blocked = turnAwayABatch();
    SimulatedThread behind = waits(a.thread().increment(three.detail()));
    Faults.Fault cut = sim.faults.cutOff(a, 0);
    decide.run();
    succeeds(join("c").thread().increment(three.detail()));

    cut.heal();

    fails(blocked, LeaseExpiredException.class);
    fails(behind, LeaseExpiredException.class);
    heapHas(three.field(), 0);
  }

  @Test
  void aBatchThatPassesItHidesNoLostUpdate() {
    Adder slow = new Adder(a, 1).addOne();
    SimulatedThread first = ran(a.thread().lock(three.lock()).write(three.field()));
    SimulatedThread second = a.thread().increment(three.list());
    SimulatedThread third = a.thread().increment(three.list());
    slow.alsoChange(three.lock());
    leaveAPartUndecided();
    waits(first.unlock(three.lock()));
    slow.release();
    sim.world.runFor(SECOND / 2);
    Adder rival = new Adder(join("c"), 2).addOne().release().finish();
    succeeds(a.thread().increment(one.field()));

    decide.run();
    // This batch is still unanswered as the slow one is sent again, so it counts as the node's own.
    until("patch", a, 0);
    Runnable save = holdSaves(0);
    SimulatedThread passing = waits(a.thread().increment(one.field()));
    save.run();

    succeeds(first, second, third, passing);
    assertThat(rival.failures).isEmpty();
    assertThat(slow.finish().failures).singleElement().isInstanceOf(BatchRefusedException.class);
  }

  @Test
  void itIsRefusedIfAnotherNodeHasChangedWhatItResizes() {
    Adder slow = new Adder(a, 1).replaceItem("slow");
    slow.alsoChange(three.lock());
    leaveAPartUndecided();
    slow.release();
    until("refused", a, 0);
    Adder rival = new Adder(join("c"), 2).replaceItem("rival").release().finish();

    decide.run();

    assertThat(rival.failures).isEmpty();
    assertThat(slow.finish().failures).singleElement().isInstanceOf(BatchRefusedException.class);
  }

  @Test
  void itDoesNotHideThePartFromASnapshot() {
    SimulatedThread blocked = ran(a.thread().lock(three.lock()).write(three.field()));
    SimulatedThread writer =
        ran(b.thread().lock(two.lock()).write(two.field()).write(two.neighbour()));
    Runnable heal = commitUndecidedOn(0, writer, two);
    SimulatedThread reader = join("c").thread();
    reader.snapshot(() -> reader.read(two.field()).sleep(2 * SECOND).read(two.neighbour()));
    aWhile();
    blocked.unlock(three.lock());
    until("refused", a, 0);

    heal.run();

    sees(reader, two.neighbour(), 1);
    succeeds(blocked);
  }

  private SimulatedThread turnAwayABatch() {
    SimulatedThread blocked = ran(a.thread().lock(three.lock()).write(three.field()));
    leaveAPartUndecided();
    blocked.unlock(three.lock());
    until("refused", a, 0);
    return waits(blocked);
  }

  private void leaveAPartUndecided() {
    SimulatedThread writer = ran(b.thread().lock(two.lock()).write(two.neighbour()));
    List<Faults.Fault> faults = List.of(cutStripesApart(), holdMessagesFrom(b, 1));
    waits(writer.unlock(two.lock()));
    decide = () -> faults.forEach(Faults.Fault::heal);
  }

  /** Adds one to a counter in the lock object of group {@code one}, under a lock of its own. */
  private final class Adder extends TillWorker {
    final List<HeapException> failures = new ArrayList<>();

    private final SimulatedNode home;
    private final long lock;
    private int seen;

    Adder(SimulatedNode node, long name) {
      super(sim, node, sim.tills);
      home = node;
      lock = Ids.named(name << 40);
    }

    Adder addOne() {
      int slot = sim.layout.racedSlot;
      steps.add(() -> core.acquire(strand, home.handle(lock), Mode.WRITE));
      read(strand, one.lock(), version -> seen = version.get(slot) instanceof Integer n ? n : 0);
      steps.add(() -> core.set(strand, home.handle(one.lock()), slot, seen + 1));
      return finish();
    }

    Adder replaceItem(String item) {
      long list = sim.layout.racedList;
      steps.add(() -> core.acquire(strand, home.handle(lock), Mode.WRITE));
      read(strand, list, version -> {});
      steps.add(() -> core.splice(strand, home.handle(list), 0, 1, 1));
      steps.add(() -> core.set(strand, home.handle(list), 0, item));
      return finish();
    }

    /** Writes the padding in an object's first slot. */
    void alsoChange(long object) {
      read(strand, object, version -> {});
      steps.add(() -> core.set(strand, home.handle(object), 0, "changed"));
      finish();
    }

    Adder release() {
      steps.add(() -> core.release(strand, home.handle(lock)));
      return this;
    }

    Adder finish() {
      sim.await("a program", steps::isEmpty);
      return this;
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      failures.add(failure);
    }
  }
}
