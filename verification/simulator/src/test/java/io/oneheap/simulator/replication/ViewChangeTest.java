package io.oneheap.simulator.replication;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.replication.base.ReplicaStatus.Phase;
import io.oneheap.simulator.world.FakeProcess.Death;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a view must change, and when it must not. Times are simulated. */
class ViewChangeTest extends Story {
  @Test
  void aKilledActiveIsReplacedAtOnce() {
    a.stop(Death.KILL);

    assertThat(awaitSuccessorOf(a)).isLessThan(50 * MILLISECOND);
  }

  @Test
  void aSilentActiveIsReplacedAfterTheTimeout() {
    a.stop(Death.POWER_LOSS);

    assertThat(awaitSuccessorOf(a)).isBetween(400 * MILLISECOND, 600 * MILLISECOND);
  }

  @Test
  void failoversBackToBackStayQuick() {
    for (int round = 0; round < 20; round++) {
      ToyServer old = active();
      old.stop(Death.KILL);
      assertThat(awaitSuccessorOf(old)).isLessThan(50 * MILLISECOND);
      old.start();
      awaitHealth();
    }
  }

  @Test
  void aCutOffMirrorDisturbsNobodyEvenWhenItReturns() {
    network.isolate(c.host());
    assertServiceIsUndisturbedFor(5 * SECOND);
    network.heal(b.host(), c.host());
    assertServiceIsUndisturbedFor(5 * SECOND);
    network.healAll();
    assertServiceIsUndisturbedFor(5 * SECOND);
    awaitHealth();
  }

  @Test
  void whicheverMirrorFallsSilentTheOtherSavesInItsPlaceWithinAFewTicks() {
    for (ToyServer mirror : List.of(b, c, b)) {
      network.isolate(mirror.host());
      for (int step = 0; step < 20; step++) {
        int before = saved();
        assertThat(await(() -> saved() > before)).isLessThan(50 * MILLISECOND);
      }
      network.healAll();
      awaitHealth();
    }
  }

  @Test
  void aMirrorThatCannotHearTheActiveDisturbsNobody() {
    network.cutOneWay(a.host(), b.host());

    assertServiceIsUndisturbedFor(10 * SECOND);
  }

  @Test
  void aCutOffActiveSavesNothingAndStopsServing() {
    network.isolate(a.host());
    world.runFor(20 * MILLISECOND);
    int applied = a.machine().count();

    await(() -> !a.isActive());

    assertThat(a.machine().count()).isEqualTo(applied);
    assertThat(active()).isNotSameAs(a);
  }

  @Test
  void anActiveThatNoNodeReachesYieldsToAMirrorThatOneDoes() {
    stripe.maxAppendsPerTick = 0;
    a.setNodes(0);
    b.setNodes(0);

    assertThat(await(c::isActive)).isLessThan(1500 * MILLISECOND);
  }

  @Test
  void anActiveStaysIfThereAreNoNodesAtAll() {
    stripe.servers.forEach(server -> server.setNodes(0));

    assertServiceIsUndisturbedFor(5 * SECOND);
  }

  @Test
  void anActiveWithAStuckDiskAcknowledgesNothingAndYields() {
    a.disk.setStuck(true);

    assertNothingIsSavedFor(800 * MILLISECOND);
    assertThat(awaitSuccessorOf(a)).isLessThan(500 * MILLISECOND);
    assertServiceIsUndisturbedFor(5 * SECOND);
  }

  @Test
  void aPauseOfTheWholeMachineChangesNoView() {
    stripe.servers.forEach(server -> server.process().pause());
    world.runFor(10 * SECOND);
    stripe.servers.forEach(server -> server.process().resume());

    assertServiceIsUndisturbedFor(2 * SECOND);
  }

  @Test
  void activesThatKeepPausingAreInTheEndWaitedFor() {
    int changes = 0;
    for (int round = 0; round < 60; round++) {
      await(() -> stripe.active().isPresent());
      ToyServer active = active();
      active.process().pause();
      world.runFor(700 * MILLISECOND);
      active.process().resume();
      world.runFor(200 * MILLISECOND);
      changes += active.isActive() ? 0 : 1;
    }

    assertThat(changes).isLessThan(20);
  }

  @Test
  void aViewStartsOnDisksSlowerThanTheTimeout() {
    stripe.servers.forEach(server -> server.disk.setLatency(600 * MILLISECOND, 900 * MILLISECOND));
    a.stop(Death.KILL);

    assertThat(awaitSuccessorOf(a)).isLessThan(30 * SECOND);
  }

  @Test
  void oneServerAloneNeverServes() {
    b.stop(Death.KILL);
    c.stop(Death.KILL);

    assertNothingIsSavedFor(5 * SECOND);
    assertThat(a.status().phase()).isEqualTo(Phase.ELECTING);
    b.start();
    assertNothingIsSavedFor(5 * SECOND);
    c.start();
    awaitHealth();
  }
}
