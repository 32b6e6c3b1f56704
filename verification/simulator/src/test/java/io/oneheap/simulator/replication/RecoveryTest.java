package io.oneheap.simulator.replication;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.replication.base.ReplicaStatus.Phase;
import io.oneheap.replication.storage.DataDirectory;
import io.oneheap.replication.storage.Survivor;
import io.oneheap.simulator.world.FakeProcess.Death;
import io.oneheap.simulator.world.World;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Disks that are behind, empty, damaged, foreign, full or stuck. */
class RecoveryTest extends Story {
  @Test
  void aServerThatWasBrieflyAwayCatchesUpFromTheLog() {
    c.stop(Death.KILL);
    world.runFor(SECOND);
    c.start();

    assertServiceIsUndisturbedFor(SECOND);
    assertThat(c.status().phase()).isEqualTo(Phase.MIRROR);
    assertThat(c.machine().restores()).isZero();
    assertThat(a.status().mirrorsInStep()).isEqualTo(2);
  }

  @Test
  void anEmptyServerCatchesUpInOnePassUnderLoadAndShowsProgress() {
    outrunTheLog();
    c.disk.setLatency(20 * MILLISECOND, 40 * MILLISECOND);
    restartEmpty(c);
    Set<Long> progress = new HashSet<>();
    world.afterEachEvent(() -> progress.add(c.status().catchUpDoneBytes()));

    await(c::isGood);

    assertThat(c.machine().restores()).isOne();
    assertThat(progress).hasSizeGreaterThan(10);
    assertThat(c.replica().heap()).isEqualTo(ToyStripe.HEAP);
  }

  @Test
  void anActiveThatReturnsEmptyBeforeItIsMissedBecomesAMirror() {
    a.stop(Death.POWER_LOSS);
    restartEmpty(a);

    awaitHealth();

    assertThat(a.status().phase()).isEqualTo(Phase.MIRROR);
  }

  @Test
  void powerLossOnAllThreeLosesNothingEvenIfOneDiskIsGoneToo() {
    for (int round = 0; round < 30; round++) {
      world.runFor(world.between(0, 2 * SECOND));
      stripe.servers.forEach(server -> server.stop(Death.POWER_LOSS));
      world.pick(stripe.servers).disk.files().wipe();
      stripe.servers.forEach(server -> world.after(world.between(0, SECOND), server::start));
      awaitHealth();
    }

    assertThat(active().machine().count()).isEqualTo(saved());
  }

  @Test
  void whatAKilledServerFindsAtItsStartSurvivesAPowerLoss() {
    c.disk.setLatency(10 * MILLISECOND, 20 * MILLISECOND);
    for (int round = 0; round < 50; round++) {
      awaitHealth();
      c.stop(Death.KILL);
      c.start();
      long forced = c.status().forced();

      c.stop(Death.POWER_LOSS);
      c.start();

      assertThat(c.status().forced()).isEqualTo(forced);
    }
  }

  @Test
  void aServerWhoseSnapshotIsDamagedFetchesTheHeapAgain() throws IOException {
    outrunTheLog();
    c.stop(Death.KILL);
    damageSnapshotOf(c);
    network.isolate(c.host());
    c.start();
    world.runFor(SECOND);

    assertThat(c.status().troubles()).anyMatch(trouble -> trouble.contains("is damaged"));
    assertThat(c.machine().count()).isZero();
    network.healAll();
    awaitHealth();
  }

  @Test
  void aServerIsNotElectedBeforeItHasReadItsSnapshot() throws IOException {
    outrunTheLog();
    stripe.maxAppendsPerTick = 0;
    world.runFor(SECOND);
    stripe.servers.forEach(server -> server.stop(Death.KILL));
    damageSnapshotOf(a);
    stripe.servers.forEach(server -> server.disk.setLatency(50 * MILLISECOND, 50 * MILLISECOND));
    stripe.servers.forEach(ToyServer::start);

    await(a::isGood);

    assertThat(a.machine().count()).isEqualTo(saved());
  }

  @Test
  void anActiveWhoseSnapshotIsDamagedWritesANewOneForItsMirror() throws IOException {
    outrunTheLog();
    stripe.maxAppendsPerTick = 0;
    world.runFor(SECOND);
    damageSnapshotOf(a);

    restartEmpty(c);
    await(c::isGood);

    assertThat(c.machine().count()).isEqualTo(saved());
    assertThat(active()).isSameAs(a);
  }

  @Test
  void twoEmptyDisksWaitForAnOperatorWhoRestartsFromTheSurvivor() throws IOException {
    outrunTheLog();
    restartEmpty(b);
    restartEmpty(c);
    assertNothingIsSavedFor(10 * SECOND);
    assertThat(a.status().troubles()).anyMatch(trouble -> trouble.contains("survivor"));

    a.stop(Death.KILL);
    Survivor survivor = DataDirectory.restartFromSurvivor(a.disk.files(), 7);
    a.start();
    awaitHealth();

    assertThat(survivor.oldHeap()).isEqualTo(ToyStripe.HEAP);
    assertThat(survivor.report()).contains("is lost").doesNotContain("damaged");
    assertThat(stripe.servers).allMatch(server -> server.replica().heap() == 7);
    restartEmpty(b);
    restartEmpty(c);
    assertNothingIsSavedFor(10 * SECOND);
  }

  @Test
  void theOperatorIsToldIfTheSurvivorHadFoundItsLogDamaged() throws IOException {
    outrunTheLog();
    restartEmpty(b);
    restartEmpty(c);
    a.stop(Death.KILL);
    var files = a.disk.files();
    for (String name : Set.copyOf(files.list().keySet())) {
      if (name.startsWith("log")) {
        files.delete(name);
      }
    }
    a.start();
    assertNothingIsSavedFor(SECOND);
    a.stop(Death.KILL);

    assertThat(DataDirectory.restartFromSurvivor(files, 7).report()).contains("log damaged");
  }

  @Test
  void threeEmptyDisksAreNeverANewHeap() {
    stripe.servers.forEach(this::restartEmpty);

    world.runFor(10 * SECOND);

    assertThat(stripe.servers).noneMatch(ToyServer::isGood);
  }

  @Test
  void aDiskFromAnotherHeapIsRefusedAndLeftAlone() throws IOException {
    c.stop(Death.KILL);
    c.disk.files().wipe();
    DataDirectory.createHeap(c.disk.files(), 0xF0);
    c.start();

    assertServiceIsUndisturbedFor(2 * SECOND);

    assertThat(c.status().end()).isZero();
    assertThat(c.replica().heap()).isEqualTo(0xF0);
    assertThat(stripe.servers)
        .allMatch(server -> server.status().troubles().toString().contains("00000000000000f0"));
  }

  @Test
  void fullDisksWarnThenStopSavingUntilThereIsSpace() {
    stripe.servers.forEach(server -> server.disk.files().setFull(true));
    await(() -> a.status().lowDisk());
    world.runFor(5 * SECOND);

    assertNothingIsSavedFor(5 * SECOND);
    assertThat(a.status().troubles()).anyMatch(trouble -> trouble.contains("No space left"));
    stripe.servers.forEach(server -> server.disk.files().setFull(false));
    awaitHealth();
  }

  @Test
  void aMirrorWithAStuckDiskSlowsNobodyAndHoldsOnlyAWindow() {
    c.disk.setStuck(true);

    assertServiceIsUndisturbedFor(7 * SECOND);

    assertThat(a.status().troubles()).anyMatch(trouble -> trouble.contains("disconnected"));
    assertServiceIsUndisturbedFor(20 * SECOND);
    assertThat(c.status().end() - c.status().forced()).isLessThan(2 * SETTINGS.windowBytes());
    c.disk.setStuck(false);
    awaitHealth();
  }

  @Test
  void aMirrorWhoseDiskHasStoppedIsNotInStepThoughItLagsByLittle() {
    stripe.maxAppendsPerTick = 0;
    world.runFor(SECOND);
    c.disk.setStuck(true);
    a.append(10);
    world.runFor(SECOND);

    assertThat(a.status().mirrorsInStep()).isOne();
  }

  @Test
  void theActiveWarnsOfMirrorsThatDoNotReachEachOther() {
    network.cut(b.host(), c.host());
    world.runFor(12 * SECOND);
    assertThat(a.status().mirrorsApart()).isTrue();
    assertThat(a.status().troubles()).anyMatch(t -> t.contains("do not reach each other"));

    network.healAll();
    await(() -> !a.status().mirrorsApart());
  }

  @Test
  void theDiskStaysBoundedWhileAMirrorIsAway() {
    c.stop(Death.KILL);

    await(() -> a.status().end() > 7 * SETTINGS.lagBytes());

    long bytes = a.disk.files().list().values().stream().mapToLong(size -> size).sum();
    assertThat(bytes).isLessThan(4 * SETTINGS.lagBytes());
  }

  @Test
  void whatAFailedForceLeftInTheCacheIsWrittenAgainBeforeItCounts() {
    ToyStripe lone = new ToyStripe(new World(1), 1, SETTINGS, 0);
    lone.maxAppendsPerTick = 0;
    ToyServer server = lone.servers.get(0);
    server.start();
    lone.await("it serves", SECOND, server::isActive);
    lone.world.runFor(SECOND);
    server.disk.files().failAfter(1); // The write works, and its force does not.
    server.append(200);
    lone.world.runFor(50 * MILLISECOND);
    assertThat(lone.ledger.size()).isZero();

    for (Death death : new Death[] {Death.KILL, Death.POWER_LOSS}) {
      server.stop(death);
      server.start();
      lone.await("it serves", SECOND, server::isActive);
      assertThat(lone.ledger.size()).isOne();
      assertThat(server.status().applied()).isGreaterThan(200);
    }
  }

  private static void damageSnapshotOf(ToyServer server) throws IOException {
    for (Map.Entry<String, Long> file : server.disk.files().list().entrySet()) {
      if (file.getKey().matches("snapshot[-0-9a-f]+")) {
        server.disk.files().corrupt(file.getKey(), (int) (file.getValue() / 2));
      }
    }
  }
}
