package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.LeaseExpiredException;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.faults.SimulatedOperator;
import org.junit.jupiter.api.Test;

/** Planned switchovers and evictions. */
class OperatorScenariosTest extends Story {
  @Test
  void aSwitchoverNeedsNoTimeoutAndKeepsLocksAndWaiters() {
    var holder = ran(a.thread().lock(one.lock()).write(one.field()));
    var waiter = waitsFor(one, b.thread().increment(one.field()));

    for (int round = 1; round <= 6; round++) {
      int successor = (sim.active().index + 1 + round % 2) % 3;
      var writer = b.thread().increment(two.field());
      SimulatedOperator.switchOver(sim, successor);
      aWhile();
      aWhile();

      assertThat(sim.servers.get(successor).status().isActive()).isTrue();
      assertThat(sim.servers).allMatch(SimulatedServer::isInStep);
      assertThat(writer.isIdle()).isTrue();
      waitsFor(one, waiter);
    }
    succeeds(holder.unlock(one.lock()), waiter);
    heapHas(one.field(), 2);
    heapHas(two.field(), 6);
  }

  @Test
  void batchesThatAreUnsavedAtASwitchoverTakeEffectOnce() {
    Runnable save = holdSaves();
    var writer = waits(a.thread().increment(one.field()));
    SimulatedOperator.switchOver(sim, -1);
    aWhile();
    save.run();

    succeeds(writer);
    assertThat(sim.trace.count("switchover begins")).isOne();
    heapHas(one.field(), 1);
  }

  @Test
  void aSwitchoverToAMirrorThatIsDownOrThatNoNodeReachesChangesNothing() {
    SimulatedServer active = sim.active();
    long view = active.status().view();
    SimulatedServer down = sim.mirrors().get(0);
    SimulatedServer hidden = sim.mirrors().get(1);
    sim.faults.kill(down);
    sim.faults.cut(hidden, sim.nodes, true, true);
    sim.world.runFor(2 * SECOND);

    SimulatedOperator.switchOver(sim, down.index);
    SimulatedOperator.switchOver(sim, hidden.index);
    SimulatedOperator.switchOver(sim, -1);
    aWhile();

    assertThat(sim.trace.count("switchover refused")).isEqualTo(3);
    assertThat(active.status().isActive()).isTrue();
    assertThat(active.status().view()).isEqualTo(view);
  }

  @Test
  void serviceReturnsIfTheSuccessorFreezesAsItIsChosen() {
    SimulatedServer successor = sim.mirrors().get(0);
    sim.faults.pause(successor);
    SimulatedOperator.switchOver(sim, successor.index);
    aWhile();

    assertThat(sim.trace.count("switchover begins")).isOne();
    succeeds(a.thread().increment(one.field()));
    heapHas(one.field(), 1);
  }

  @Test
  void anEvictedNodeKeepsItsLockUntilItsLeaseIsOverAndThenJoinsAfresh() {
    var stuck = ran(a.thread().lock(one.lock()).write(one.field()));
    var waiter = waitsFor(one, b.thread().increment(one.field()));

    SimulatedOperator.evict(sim, a);
    sim.world.runFor(2 * SECOND);
    waitsFor(one, waiter);
    succeeds(waiter);

    fails(stuck.unlock(one.lock()), LeaseExpiredException.class);
    succeeds(a.thread().increment(one.field()));
    heapHas(one.field(), 2);
  }
}
