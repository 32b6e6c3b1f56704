package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.simulator.cluster.Census;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.cluster.SimulatedStripe;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.faults.Resizer;
import io.oneheap.simulator.faults.SimulatedOperator;
import io.oneheap.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stripes come and go, and servers move, while nodes work. */
class GrowthScenariosTest extends Story {
  @Override
  int spares() {
    return 2;
  }

  @Test
  void locksAndWaitersOutlastEveryChange() {
    var holder = ran(a.thread().lock(one.lock()).write(one.field()));
    var waiter = waitsFor(one, b.thread().increment(one.field()));
    for (int count : List.of(2, 3, 2, 1)) {
      var writer = b.thread().increment(two.field());
      resizeTo(count);
      succeeds(writer);
      waitsFor(one, waiter);
    }
    succeeds(holder.unlock(one.lock()), waiter);
    assertThat(a.incarnation() + b.incarnation()).isZero();
    heapHas(one.field(), 2);
    heapHas(two.field(), 4);
  }

  @Test
  void onlyTheSecondStripeTakesANewView_andNodesThenHaveAFloor() {
    succeeds(a.thread().increment(one.field()));
    SimulatedServer active = sim.active();
    long view = active.status().view();
    long seen = a.core.memberships().stamps.highest();
    resizeTo(2);
    assertThat(a.core.memberships().stamps.floor()).isGreaterThanOrEqualTo(seen);
    assertThat(sim.active()).isSameAs(active);
    long stripedView = active.status().view();
    assertThat(stripedView).isGreaterThan(view);

    List.of(3, 2, 1).forEach(this::resizeTo);
    assertThat(sim.active().status().view()).isEqualTo(stripedView);
    assertThat(a.core.memberships().isStriped()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "resize-stalls-callers: free locks wait until every node has checked in again",
      withExceptions = AssertionError.class)
  void aNodesPauseHoldsUpNobodyElseAsTheHeapGrows() {
    Faults.Fault pause = sim.faults.pause(b);
    new Resizer(sim, sim.faults).add();
    sim.await("a to join", () -> a.hasLease(1));

    var writer = a.thread().increment(one.field());
    sim.world.runFor(500 * World.MILLISECOND);
    boolean wasServed = writer.isIdle();
    pause.heal();

    succeeds(writer);
    assertThat(wasServed).as("served within 0.5 s").isTrue();
  }

  @Test
  void aNodeDoesNotWaitForANewStripeThatItHasYetToReach() {
    Faults.Fault cut = sim.faults.cutOff(a, 1);
    new Resizer(sim, sim.faults).add();
    sim.await("b to join", () -> b.hasLease(1));
    assertThat(a.core.memberships().isStriped()).isTrue();
    assertThat(a.core.hasLease()).isTrue();
    cut.heal();
    sim.await("a to join", () -> a.hasLease(1));
  }

  /** A call begins before the new stripe has welcomed its node, and reads what then moves there. */
  @Test
  void aNewStripeThatOwnsNothingCostsNoMoment() {
    Faults.Fault cut = sim.faults.cutOff(a, 1);
    new Resizer(sim, sim.faults).add();
    sim.await("b to join", () -> b.hasLease(1));
    SimulatedOperator.move(sim, sim.stripes.get(0), Partitions.parse("0"), 1, Integer.MAX_VALUE);
    sim.world.runFor(10 * World.SECOND);
    assertThat(sim.active().holdings().move().step()).contains("to have the same nodes");
    var reader = a.thread();
    reader.call(() -> reader.read(one.field()).sleep(3 * World.SECOND).read(one.detail()));
    aWhile();
    succeeds(b.thread().increment(one.field(), one.detail()));
    cut.heal();
    sim.await("the move", () -> sim.owners.of(one.lock()) == 1);

    sees(waits(reader), one.detail(), 0);
    assertThat(sim.trace.count("requireRecent")).as("doubts about the moment's age").isZero();
  }

  /** An unused stripe saves a longer list during its first check-in, and asks the others again. */
  @Test
  void aStripeThatPausesItsServiceForgetsTheConnectionsThatItCloses() {
    SimulatedStripe added = sim.stripes.get(1);
    sim.faults.cutOff(b, 1);
    Faults.Fault[] held = new Faults.Fault[1];
    sim.cues.atNext("checkIn", a, 1, () -> held[0] = sim.faults.stall(a, 1, true, false));
    Resizer resizer = new Resizer(sim, sim.faults);
    resizer.add();
    sim.await("the check-in", () -> held[0] != null);
    long view = added.active().status().view();
    List<Faults.Fault> jams = added.mirrors().stream().map(sim.faults::jamDisk).toList();
    resizer.add();
    sim.world.runFor(100 * World.MILLISECOND);
    sim.faults.cutStripes(1, 2, true, true);
    sim.faults.cut(added.active(), added.mirrors(), true, false); // They save the list alone.
    held[0].heal();
    aWhile();
    assertThat(Census.leaksOf(added.active().core())).contains("CopyTracker.nodes");
    jams.forEach(Faults.Fault::heal);
    aWhile();

    assertThat(added.active().status().view()).isEqualTo(view);
    assertThat(a.hasLease(1)).isFalse();
    assertThat(Census.leaksOf(added.active().core())).doesNotContain("CopyTracker.nodes");
  }

  @Test
  void aNodeThatMissesARemovalJoinsTheNextStripeInThatPlace() {
    resizeTo(2);
    Faults.Fault pause = sim.faults.pause(a);
    sim.servers.forEach(server -> sim.faults.reset(a, server));
    Resizer resizer = new Resizer(sim, sim.faults);
    resizer.remove();
    sim.poll("the removal", () -> sim.stripes.get(1).active().status().isRemoved());
    sim.stripes.get(1).createAnew(99);
    sim.awaitAllInStep();
    resizer.add();
    sim.await("b to join", () -> b.hasLease(1));
    sim.world.runFor(4 * World.SECOND);
    pause.heal();
    sim.poll("a to join", a::hasLease);
    succeeds(a.thread().increment(one.field()));
  }

  @Test
  void aRemovalWaitsForEveryStripe_andThenEndsByItself() {
    List.of(2, 3).forEach(this::resizeTo);
    Faults.Fault outage = sim.faults.killStripe(1);
    new Resizer(sim, sim.faults).remove();
    sim.world.runFor(World.SECOND);
    failOver();
    assertThat(sim.list().count()).isEqualTo(3);
    outage.heal();
    sim.poll("the removal", () -> sim.list().count() == 2);
  }

  /** The command gives this order if it asked the stripe just before that heard of its removal. */
  @Test
  void aRemovedStripeThatIsAddedAgainDoesNotStayListedForGood() {
    resizeTo(2);
    StripeList both = sim.list();
    Resizer resizer = new Resizer(sim, sim.faults);
    resizer.remove();
    sim.await("the removal", () -> sim.list().count() == 1);
    SimulatedServer removed = sim.stripes.get(1).active();
    sim.poll("the news", () -> removed.status().isRemoved());
    StripeList again = sim.list().adding(both.id(1), both.topology().servers(1));
    SimulatedOperator.edit(sim, "adding it again", again);
    aWhile();

    resizer.remove();
    sim.world.runFor(Simulation.PATIENCE_NANOS);

    assertThat(sim.list().count()).isOne();
  }

  @Test
  void nodesAndStripesFindAServerAtItsNewAddress() {
    resizeTo(2);
    SimulatedServer moved = sim.mirrors().get(1);
    new Resizer(sim, sim.faults).move(moved);
    sim.poll("the restart", () -> moved.address.port() == 7801);
    sim.awaitAllInStep();
    sim.world.runFor(World.SECOND);
    SimulatedOperator.switchOver(sim, moved.index);
    sim.poll("the switchover", () -> moved.status().isActive());
    succeeds(a.thread().increment(one.field()));
    resizeTo(1);
  }

  /** The moved server has the longest log, so only it can be elected, and it needs every vote. */
  @Test
  void aServerThatWasDownFindsOneThatHasMovedMeanwhile() {
    SimulatedServer stale = sim.servers.get(0);
    SimulatedServer moved = sim.servers.get(2);
    SimulatedOperator.switchOver(sim, moved.index);
    sim.poll("the switchover", () -> moved.status().isActive());
    sim.awaitAllInStep();
    var writer = ran(a.thread().lock(one.lock()).write(one.field()));
    stale.keepPresentFile();
    sim.faults.kill(stale);
    new Resizer(sim, sim.faults).move(moved);
    sim.await("the new list", () -> sim.list().edition() > 0);
    sim.faults.kill(sim.servers.get(1));
    writer.unlock(one.lock());
    sim.poll("the restart", () -> moved.address.port() == 7801);

    sim.faults.healAll();

    succeeds(writer);
  }

  private void resizeTo(int count) {
    Resizer resizer = new Resizer(sim, sim.faults);
    if (count > sim.list().count()) {
      resizer.add();
    } else {
      resizer.remove();
    }
    for (SimulatedNode node : List.of(a, b)) {
      sim.poll(
          count + " stripes", () -> node.core.memberships().count() == count && node.hasLease());
    }
    aWhile();
  }
}
