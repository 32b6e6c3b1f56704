package io.oneheap.simulator.replication;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.replication.base.ReplicaStatus.Phase;
import io.oneheap.simulator.world.FakeProcess.Death;
import org.junit.jupiter.api.Test;

/** A server hangs and is replaced, and later its old process wakes up. */
class ReplacedServerTest extends Story {
  private final ToyServer old = stripe.servers.get(0);
  private final ToyServer first = stripe.servers.get(1);
  private final ToyServer second = stripe.servers.get(2);
  private final ToyServer replacement = new ToyServer(stripe, old.address);

  @Test
  void theOldProcessElectsNobodyWhileTheSavedRecordsAreAway() {
    old.process().pause();
    replace();
    ToyServer lagging = active() == first ? second : first;
    ToyServer active = active();
    lagging.process().pause();
    world.runFor(2 * SECOND);

    active.stop(Death.KILL);
    replacement.process().pause();
    lagging.process().resume();
    old.process().resume();
    assertNothingIsSavedFor(5 * SECOND);
    assertThat(old.isActive() || lagging.isActive()).isFalse();

    replacement.process().resume();
    active.start();
    awaitHealth();
  }

  @Test
  void theOldProcessDisturbsNobodyAndSaysWhyItIsOut() {
    old.process().pause();
    replace();
    old.process().resume();

    assertServiceIsUndisturbedFor(5 * SECOND);
    assertOnlyTheOldProcessIsOut();
  }

  @Test
  void theOldProcessIsKnownEvenIfBothPeersRestartedBeforeItWasReplaced() {
    old.process().pause();
    first.stop(Death.POWER_LOSS);
    second.stop(Death.POWER_LOSS);
    first.start();
    second.start();
    replace();
    old.process().resume();

    world.runFor(5 * SECOND);
    assertOnlyTheOldProcessIsOut();
  }

  @Test
  void aPeerWithANewDiskLearnsOfTheOldProcessFromTheOther() {
    old.process().pause();
    replace();
    restartEmpty(first);
    awaitHealth();
    second.stop(Death.KILL);
    old.process().resume();

    world.runFor(5 * SECOND);
    second.start();
    assertOnlyTheOldProcessIsOut();
  }

  private void replace() {
    stripe.servers.set(0, replacement);
    replacement.start();
    awaitHealth();
  }

  private void assertOnlyTheOldProcessIsOut() {
    awaitHealth();
    assertThat(old.status().phase()).isEqualTo(Phase.RECOVERING);
    assertThat(old.status().troubles()).anyMatch(t -> t.contains("taken this server's place"));
  }
}
