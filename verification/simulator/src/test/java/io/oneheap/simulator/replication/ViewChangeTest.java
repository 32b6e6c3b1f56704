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
  void pausesThatComeSecondsApartChangeTheActiveOnce() {
    int changes = 0;
    for (int round = 0; round < 8; round++) {
      long view = active().replica().view();
      pause(700 * MILLISECOND, active());
      world.runFor(3300 * MILLISECOND);
      changes += active().replica().view() == view ? 0 : 1;
    }

    assertThat(changes).isEqualTo(1);
  }

  @Test
  void aFalseAlarmIsForgottenInFiveMinutes() {
    pause(700 * MILLISECOND, a);
    int load = stripe.maxAppendsPerTick;
    stripe.maxAppendsPerTick = 0;
    world.runFor(302 * SECOND);
    stripe.maxAppendsPerTick = load;

    assertThat(silentFailoverNanos()).isLessThan(600 * MILLISECOND);
  }

  @Test
  void anAbsenceTooLongToWaitOutSlowsNoLaterFailover() {
    pause(5 * SECOND, a);
    world.runFor(3 * SECOND);

    assertThat(silentFailoverNanos()).isLessThan(600 * MILLISECOND);
  }

  @Test
  void mirrorsThatMeetFirstAfterTheNetworkPausedWaitForTheActive() {
    long view = a.replica().view();
    stripe.servers.forEach(server -> network.isolate(server.host()));
    world.runFor(600 * MILLISECOND);
    network.heal(b.host(), c.host());
    world.runFor(400 * MILLISECOND);
    network.healAll();
    world.runFor(3 * SECOND);

    assertThat(active().replica().view()).isEqualTo(view);
  }

  @Test
  void mirrorsThatKeepPausingStillReplaceADeadActive() {
    pause(400 * MILLISECOND, b, c);
    a.stop(Death.KILL);
    for (int round = 0; round < 5; round++) {
      world.runFor(400 * MILLISECOND);
      pause(400 * MILLISECOND, b, c);
    }

    assertThat(stripe.active()).isPresent();
  }

  private void pause(long nanos, ToyServer... servers) {
    List.of(servers).forEach(server -> server.process().pause());
    world.runFor(nanos);
    List.of(servers).forEach(server -> server.process().resume());
  }

  private long silentFailoverNanos() {
    ToyServer old = active();
    old.stop(Death.POWER_LOSS);
    return awaitSuccessorOf(old);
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
