package io.oneheap.simulator.replication;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import io.oneheap.simulator.world.FakeProcess.Death;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** When a slow active hands over, and when it must not. Times are simulated. */
class SlowActiveTest extends Story {
  enum Fault {
    DISK,
    SHORT_PAUSES,
    LONG_PAUSES,
    LOSS,
    DELAY
  }

  private long batchesPerSecond;
  private final Map<ToyServer, Long> batches = new HashMap<>();

  @ParameterizedTest
  @EnumSource
  void aSlowActiveHandsOverWithinFiveSecondsAndStaysAMirror(Fault fault) {
    inflict(fault, a);

    assertThat(awaitSuccessorOf(a)).isLessThan(5 * SECOND);
    assertServiceIsUndisturbedFor(30 * SECOND);
  }

  @Test
  void anActiveThatAnswersLateSaysSoThoughItsWritesAreLaterStill() {
    a.disk.setLatency(40 * MILLISECOND, 50 * MILLISECOND);
    network.impair(a.host(), 40 * MILLISECOND, 0);
    awaitSuccessorOf(a);

    assertThat(a.status().troubles()).anyMatch(t -> t.contains("answers both mirrors late"));
  }

  @Test
  void anActiveWithOnlyASlowDiskBlamesIt() {
    inflict(Fault.DISK, a);
    awaitSuccessorOf(a);

    assertThat(a.status().troubles()).anyMatch(t -> t.contains("its disk is much slower"));
  }

  @ParameterizedTest
  @EnumSource
  void aSlowMirrorChangesNothing(Fault fault) {
    inflict(fault, b);

    assertServiceIsUndisturbedFor(30 * SECOND);
  }

  @ParameterizedTest
  @EnumSource
  void norDoesASlowHeir(Fault fault) {
    a.replica().nameHeir(stripe.servers.indexOf(b));
    inflict(fault, b);

    assertServiceIsUndisturbedFor(30 * SECOND);
  }

  @ParameterizedTest
  @EnumSource
  void noRoleMovesWhenAllThreeAreSlow(Fault fault) {
    stripe.servers.forEach(server -> inflict(fault, server));

    assertViewLasts(60 * SECOND);
  }

  @Test
  void aSlowActiveStaysIfOnlyOneMirrorIsFaster() {
    inflict(Fault.DISK, a);
    inflict(Fault.DISK, b);
    assertViewLasts(20 * SECOND);
    b.stop(Death.KILL);
    assertViewLasts(20 * SECOND);
  }

  /** That leaves two of the five seconds for working off the backlog. */
  @ParameterizedTest
  @EnumSource(names = {"DISK", "DELAY"})
  void anActiveThatIsSteadilySlowHandsOverWithinThreeSeconds(Fault fault) {
    inflict(fault, a);

    assertThat(awaitSuccessorOf(a)).isLessThan(3 * SECOND);
  }

  @ParameterizedTest
  @EnumSource(names = {"DISK", "DELAY"})
  void withAMillionGrantsShortSpellsMoveNothingButALastingOneDoes(Fault fault) {
    a.replica().workload().setGrants(1_000_000);
    inflict(fault, a);
    assertViewLasts(10 * SECOND);

    world.runFor(55 * SECOND);
    assertThat(a.isActive()).isFalse();
  }

  @Test
  void aNewActiveIsJudgedOnlyByItsTimeInTheRole() {
    stripe.maxAppendsPerTick = 0;
    inflict(Fault.DELAY, b);
    world.runFor(3 * SECOND);
    int slow = stripe.servers.indexOf(b);
    a.process().after(0, () -> a.replica().handOver(index -> index == slow));
    await(b::isActive);

    assertThat(await(() -> !b.isActive())).isBetween(1950 * MILLISECOND, 3 * SECOND);
  }

  @Test
  void singleStallsAreForgiven() {
    for (int i = 0; i < 10; i++) {
      a.process().pause();
      world.after(350 * MILLISECOND, a.process()::resume);
      assertViewLasts(6 * SECOND);
    }
  }

  @Test
  void anActiveWhoseStallsHaveEndedStays() {
    stallBriefly(3);

    assertViewLasts(10 * SECOND);
  }

  @Test
  void oneWhoseStallsGoOnHandsOver() {
    stallBriefly(5);

    assertThat(awaitSuccessorOf(a)).isLessThan(3 * SECOND);
  }

  private void stallBriefly(int times) {
    for (long stall = 0; stall < times; stall++) {
      world.after(stall * 600 * MILLISECOND, a.process()::pause);
      world.after((stall * 600 + 200) * MILLISECOND, a.process()::resume);
    }
  }

  @Test
  void burstsThatSlowWhicheverServerIsActiveMoveTheRoleOnlyOnce() {
    Set<Long> views = new HashSet<>();
    for (int burst = 0; burst < 3; burst++) {
      for (int second = 0; second < 8; second++) {
        ToyServer slowed = stripe.active().orElse(a);
        inflict(Fault.DELAY, slowed);
        world.runFor(SECOND);
        network.repair(slowed.host());
      }
      world.runFor(15 * SECOND);
      views.add(active().replica().view());
    }

    assertThat(views).hasSize(1);
  }

  @Test
  void aSuccessorThatSatThroughABurstStillHandsOverIfItFallsSick() {
    inflict(Fault.DELAY, a);
    awaitSuccessorOf(a);
    network.repair(a.host());
    ToyServer successor = active();
    inflict(Fault.DELAY, successor);
    assertViewLasts(5 * SECOND);
    network.repair(successor.host());
    assertViewLasts(15 * SECOND);
    inflict(Fault.DISK, successor);

    assertViewLasts(8 * SECOND);
    assertThat(awaitSuccessorOf(successor)).isLessThan(8 * SECOND);
  }

  @Test
  void anActiveThatIsLateBecauseItIsFullyUsedStays() {
    a.replica().workload().setSaturated(true);
    inflict(Fault.SHORT_PAUSES, a);

    assertViewLasts(30 * SECOND);
  }

  @Test
  void aSuccessorWithASlowDiskHandsOverThoughItHasNeverCarriedTheLoad() {
    offerBatches(20_000);
    int slow = stripe.servers.indexOf(b);
    a.process().after(0, () -> a.replica().handOver(index -> index == slow));
    inflict(Fault.DISK, b);
    await(b::isActive);

    assertThat(awaitSuccessorOf(b)).isLessThan(3 * SECOND);
  }

  @ParameterizedTest
  @EnumSource(mode = EXCLUDE, names = "DISK")
  void anActiveThatIsSlowUnderMoreLoadThanItHasEverCarriedStays(Fault fault) {
    offerBatches(20_000);
    assertViewLasts(8 * SECOND);
    offerBatches(30_000);
    inflict(fault, a);
    assertViewLasts(20 * SECOND);

    offerBatches(20_000);
    assertThat(awaitSuccessorOf(a)).isLessThan(6 * SECOND);
  }

  @Test
  void aNewPeakThatSlowsEveryDiskMovesNothing_butOneThatSlowsOnlyTheActivesDoes() {
    offerBatches(20_000);
    assertViewLasts(8 * SECOND);
    offerBatches(30_000);
    stripe.servers.forEach(server -> inflict(Fault.DISK, server));
    assertViewLasts(20 * SECOND);

    b.disk.setLatency(MILLISECOND / 10, MILLISECOND);
    assertViewLasts(20 * SECOND);

    c.disk.setLatency(MILLISECOND / 10, MILLISECOND);
    assertThat(awaitSuccessorOf(a)).isLessThan(6 * SECOND);
  }

  @Test
  void anActiveThatOnlyItsSnapshotsSlowStaysAndFinishesThem() {
    stripe.maxAppendsPerTick = 20;
    a.disk.slowDuringSnapshots(50 * MILLISECOND);
    assertViewLasts(15 * SECOND);
    long snapshot = a.status().snapshot();

    assertViewLasts(15 * SECOND);
    assertThat(a.status().snapshot()).isGreaterThan(snapshot);
  }

  @Test
  void aBusyActiveMayAnswerALittleLateButNotMuch() {
    offerBatches(20_000);
    assertViewLasts(8 * SECOND);
    network.impair(a.host(), 28 * MILLISECOND, 0);
    assertViewLasts(20 * SECOND);

    inflict(Fault.DELAY, a);
    assertThat(awaitSuccessorOf(a)).isLessThan(3 * SECOND);
  }

  @ParameterizedTest
  @EnumSource
  void aBusyActiveThatFallsSickHandsOverWithinFiveSeconds(Fault fault) {
    offerBatches(20_000);
    assertViewLasts(8 * SECOND);

    inflict(fault, a);
    assertThat(awaitSuccessorOf(a)).isLessThan(5 * SECOND);
  }

  private void offerBatches(long perSecond) {
    if (batchesPerSecond == 0) {
      world.after(0, this::countBatches);
    }
    batchesPerSecond = perSecond;
  }

  private void countBatches() {
    stripe.servers.stream()
        .filter(ToyServer::isActive)
        .forEach(server -> server.replica().workload().count(countedBy(server), 0));
    world.after(SECOND / 100, this::countBatches);
  }

  private long countedBy(ToyServer server) {
    return batches.merge(server, batchesPerSecond / 100, Long::sum);
  }

  @Test
  void aLoadThatSlowsWhicheverServerIsActiveMovesTheRoleOnlyOnce() {
    inflict(Fault.SHORT_PAUSES, a);
    awaitSuccessorOf(a);
    a.process().starve(0);
    inflict(Fault.SHORT_PAUSES, active());

    assertViewLasts(60 * SECOND);
  }

  @Test
  void aSuccessorThatFallsSickLaterHandsOverInItsTurn() {
    inflict(Fault.DELAY, a);
    awaitSuccessorOf(a);
    network.repair(a.host());
    assertViewLasts(12 * SECOND);
    ToyServer successor = active();
    inflict(Fault.DISK, successor);

    assertThat(awaitSuccessorOf(successor)).isLessThan(5 * SECOND);
  }

  // A starved dialer reads its peer's greeting and first state in one pass, as after a lost packet.
  @Test
  void aBusyActiveOffersNothingOnANewLinkBeforeItsOwnState() {
    assertThat(a).isSameAs(stripe.servers.get(0));
    a.replica().workload().setSaturated(true);
    stripe.maxAppendsPerTick = 20;
    inflict(Fault.SHORT_PAUSES, a);
    inflict(Fault.DELAY, c);
    for (int i = 0; i < 20; i++) {
      network.reset(a.host(), c.host());
      world.runFor(SECOND);
      assertThat(c.status().troubles()).isEmpty();
    }
  }

  @Test
  void withOneServerDeadAndAnotherRestartedBothSayWhatTheyWaitFor() {
    b.stop(Death.KILL);
    c.stop(Death.KILL);
    c.start();
    world.runFor(3 * SECOND);

    String expected = "Waiting for server " + b.address;
    assertThat(a.status().troubles()).singleElement().asString().startsWith(expected);
    assertThat(c.status().troubles()).singleElement().asString().startsWith(expected);
    b.disk.files().wipe();
    b.start();
    awaitHealth();
  }

  private void inflict(Fault fault, ToyServer server) {
    switch (fault) {
      case DISK -> server.disk.setLatency(40 * MILLISECOND, 50 * MILLISECOND);
      case SHORT_PAUSES -> server.process().starve(100 * MILLISECOND);
      case LONG_PAUSES -> server.process().starve(400 * MILLISECOND);
      case LOSS -> network.impair(server.host(), 0, 5);
      case DELAY -> network.impair(server.host(), 40 * MILLISECOND, 0);
    }
  }

  private void assertViewLasts(long nanos) {
    long view = active().replica().view();
    world.runFor(nanos);
    assertThat(active().replica().view()).isEqualTo(view);
  }
}
