package io.oneheap.simulator.replication;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.replication.base.ReplicaStatus.Phase;
import io.oneheap.simulator.world.FakeDirectory;
import io.oneheap.simulator.world.FakeProcess.Death;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each story loses saved records under a plausible but wrong reading of the protocol. */
class MisreadingsTest extends Story {
  @Test
  void votingInAViewDoesNotRaiseALogsRank() {
    long view = leaveOnlyALaggardWithTheActive();
    await(() -> c.replica().view() > view && c.status().phase() == Phase.MIRROR);

    assertTheServerWithTheSavedRecordsWins();
  }

  @Test
  void partOfAViewsStartingLogDoesNotCountAsHoldingTheView() {
    long behind = c.status().end();
    leaveOnlyALaggardWithTheActive();
    await(() -> c.status().forced() > behind + SETTINGS.windowBytes());

    assertTheServerWithTheSavedRecordsWins();
  }

  @Test
  void anInheritedRecordIsNotSavedUntilAMirrorHoldsTheWholeStartingLog() {
    stripe.maxAppendsPerTick = 0;
    world.runFor(SECOND);
    long end = a.status().end();
    int saved = saved();
    network.isolate(a.host());
    IntStream.range(0, 500).forEach(unused -> a.append(40));
    await(() -> b.status().end() > end || c.status().end() > end);
    ToyServer rival = b.status().end() > end ? b : c; // It alone holds the next view's marker.
    ToyServer voter = rival == b ? c : b;
    network.isolate(rival.host());

    network.heal(a.host(), voter.host());
    await(() -> voter.status().forced() > end + 4 * SETTINGS.windowBytes());
    a.stop(Death.POWER_LOSS);
    network.healAll();
    await(rival::isActive);

    assertThat(saved()).isEqualTo(saved);
  }

  @Test
  void aReturningServerKeepsItsOldStateUntilTheNewIsComplete() {
    world.runFor(5 * SECOND);
    long held = c.status().forced();
    c.stop(Death.KILL);
    outrunTheLog();
    c.start();
    long snapshotBytes = awaitHalfOfASnapshot();

    stripe.servers.forEach(server -> server.stop(Death.POWER_LOSS));
    c.start();

    assertThat(snapshotBytes).isGreaterThan(10_000);
    assertThat(c.status().forced()).isGreaterThanOrEqualTo(held);
    stripe.servers.forEach(ToyServer::start);
    awaitHealth();
  }

  @Test
  void aReturningServerDoesNotFollowADeposedActive() {
    deposeWithoutTelling();
    network.cut(b.host(), c.host());
    restartEmpty(c);
    a.process().resume();

    assertNothingIsSavedFor(3 * SECOND);
    assertThat(c.status().end()).isZero();
    network.healAll();
    awaitHealth();
  }

  @Test
  void aReturningServerDoesNotTakeTheWordOfAnotherThatIsReturning() {
    b.stop(Death.KILL);
    restartEmpty(c);
    b.start();
    network.cut(a.host(), b.host());

    assertNothingIsSavedFor(3 * SECOND);
    assertThat(c.status().end()).isZero();
    network.healAll();
    awaitHealth();
  }

  @Test
  void aReturningServerCatchesUpToTheActivesEndNotToWhatIsSaved() {
    c.stop(Death.KILL);
    a.disk.setStuck(true);
    await(() -> a.replica().unsavedBytes() > 4 * SETTINGS.windowBytes());
    long end = a.status().end();

    c.start();
    await(c::isGood);

    assertThat(c.status().forced()).isGreaterThanOrEqualTo(end);
  }

  @Test
  void aRolledBackDiskCannotMakeAMajorityWithALaggard() {
    FakeDirectory backup = b.disk.files().backup();
    network.isolate(c.host());
    world.runFor(SECOND);
    a.stop(Death.KILL);
    b.stop(Death.KILL);
    b.disk.files().rollBackTo(backup);
    b.start();
    network.healAll();

    world.runFor(5 * SECOND);

    assertThat(stripe.active()).isEmpty();
    a.start();
    awaitHealth();
  }

  @Test
  void aLongerLogOfAnOlderViewLoses() {
    network.isolate(a.host());
    stripe.maxAppendsPerTick = 0;
    a.append(20_000);
    await(() -> b.isActive() || c.isActive());
    ToyServer second = active();
    ToyServer third = second == b ? c : b;
    second.append(10);
    world.runFor(SECOND);
    second.stop(Death.KILL);
    assertThat(a.status().end()).isGreaterThan(third.status().end());

    network.healAll();
    await(() -> stripe.active().isPresent());

    assertThat(active()).isSameAs(third);
  }

  /** Saves records on a and b alone, then lets a reach only c. Returns the view that saved them. */
  private long leaveOnlyALaggardWithTheActive() {
    long view = a.replica().view();
    network.isolate(c.host());
    world.runFor(2 * SECOND);
    network.isolate(b.host());
    await(() -> !a.isActive());
    network.heal(a.host(), c.host());
    return view;
  }

  private void assertTheServerWithTheSavedRecordsWins() {
    long view = a.replica().view();
    a.stop(Death.POWER_LOSS);
    network.healAll();
    assertThat(c.status().end()).isLessThan(b.status().saved());
    awaitSuccessorOf(a);
    assertThat(active()).isSameAs(b);
    assertThat(b.replica().view()).as("the first view to start").isLessThan(view + 3);
  }

  private long awaitHalfOfASnapshot() {
    await(() -> c.status().phase() == Phase.RECOVERING && c.status().catchUpTotalBytes() == 0);
    await(() -> 2 * c.status().catchUpDoneBytes() > c.status().catchUpTotalBytes());
    return c.status().catchUpTotalBytes();
  }

  private void deposeWithoutTelling() {
    a.process().pause();
    network.cut(a.host(), b.host());
    awaitSuccessorOf(a);
    world.runFor(100 * MILLISECOND);
  }
}
