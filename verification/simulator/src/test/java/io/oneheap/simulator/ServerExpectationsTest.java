package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.replication.disk.Disk;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.world.FakeDirectory;
import io.oneheap.simulator.world.FakeProcess;
import io.oneheap.stripe.settings.ServerSettings;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What operators expect of servers that start, split, lose power or lose their disks. */
class ServerExpectationsTest extends Story {
  @Test
  void serversThatStartTogetherChooseOneActive() {
    for (int round = 1; round <= 10; round++) {
      sim.servers.forEach(sim.faults::kill);
      sim.faults.healAll();

      succeeds(a.thread().increment(one.field()), b.thread().increment(one.field()));
      assertThat(sim.servers).filteredOn(server -> server.status().isActive()).hasSize(1);
    }
    heapHas(one.field(), 20);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void inAPartitionOnlyTheSideWithTwoServersAcknowledges(boolean outward, boolean inward) {
    var stranded = ran(a.thread().increment(one.field()));
    var served = ran(b.thread().increment(two.field()));
    sim.faults.cut(a, sim.mirrors(), true, true);
    sim.faults.cut(sim.active(), sim.mirrors(), outward, inward);

    stranded.increment(one.field());
    succeeds(served.increment(two.field()));
    waits(stranded);
  }

  @Test
  void anActiveThatIsBackWithABlankDiskBeforeAnyoneNoticesBecomesAMirror() {
    succeeds(a.thread().increment(one.field()));
    SimulatedServer blank = sim.active();
    sim.faults.damage(blank, "emptied", FakeDirectory::wipe).heal();
    sim.awaitAllInStep();

    assertThat(blank.status().role()).isEqualTo("mirror");
    heapHas(one.field(), 1);
  }

  @ParameterizedTest
  @EnumSource(Disk.Lane.class)
  void afterAllLosePowerInMidWriteTheyRestartUnaided(Disk.Lane lane) {
    begin(Setup.PLAIN.withReplica(Setup.replica(1 << 10, 1 << 10)));
    int increments = 0;
    for (int round = 0; round < 5; round++) {
      long losses = sim.trace.count("fault: server loses power");
      sim.cues.atNext(lane.name(), host -> sim.world.after(0, this::cutAllPower));
      for (; sim.trace.count("fault: server loses power") == losses; increments++) {
        succeeds(a.thread().increment(one.field(), one.list()));
      }
    }
    heapHas(one.field(), increments);
  }

  @Test
  void whicheverFileIsDamagedTheServerMendsItselfAndServesNoneOfIt() throws IOException {
    begin(Setup.PLAIN.withReplica(Setup.replica(1 << 10, 1 << 10)));
    SimulatedServer server = sim.active();
    var writer = a.thread();
    for (int round = 1; round <= 12; round++) {
      IntStream.range(0, 10).forEach(i -> writer.increment(one.list()));
      succeeds(writer);
      Faults.Fault down = sim.faults.kill(server);
      FakeDirectory files = server.disk.files();
      var names = files.list().entrySet().stream().filter(file -> file.getValue() > 0).toList();
      var damaged = names.get(round % names.size());
      files.corrupt(damaged.getKey(), (int) (damaged.getValue() / 2));
      down.heal();
      sim.awaitAllInStep();
      for (int tries = 0; sim.active() != server; tries++) {
        assertThat(tries).as("failovers to make it active").isLessThan(20);
        failOver();
        sim.faults.healAll();
        sim.awaitAllInStep();
      }

      heapHas(one.list(), 10 * round);
    }
  }

  @Test
  void fullDisksWarnFirstThenStopAcknowledgingAndFreeingSpaceRestoresService() {
    begin(Setup.PLAIN.withTimeLimit(SECOND));
    sim.servers.forEach(sim.faults::fillDisk);
    sim.poll("a warning", () -> warnings().contains("free"));
    var writer = ran(a.thread().increment(one.field()));

    int acknowledged = 0;
    for (; writer.failures.isEmpty(); acknowledged++) {
      sim.finish(writer.increment(one.field()));
    }
    fails(writer, OutcomeUnknownException.class);
    assertThat(warnings()).contains("No space left on device");

    sim.faults.healAll();
    sim.await("service", a::hasLease);
    succeeds(writer.readLocked(one.field()));
    assertThat(writer.saw(one.field())).isBetween(acknowledged, acknowledged + 1);
  }

  @Test
  void aFullStoreRefusesByNameAndRemovingDataRestoresService() {
    begin(Setup.PLAIN.withSpareBytes(1));
    LockedCell first = sim.layout.buckets.get(0);
    LockedCell second = sim.layout.buckets.get(1);
    var writer = ran(a.thread().increment(first));

    assertThat(fails(writer.increment(second), BatchRefusedException.class))
        .hasMessageContaining("store is full");
    succeeds(writer.lock(first.lock).empty(first).unlock(first.lock).increment(second));
  }

  @Test
  void withTwoServersGoneCallsStallThenThrowAndServiceReturnsWithThem() {
    begin(Setup.PLAIN.withTimeLimit(5 * SECOND));
    var reader = ran(a.thread().increment(one.field()));
    sim.mirrors().forEach(sim.faults::kill);
    sim.world.runFor(ServerSettings.LEASE_NANOS);

    fails(waits(reader.read(one.field())), HeapUnavailableException.class);
    fails(waits(reader.lock(one.lock())), HeapUnavailableException.class);
    sim.faults.healAll();
    sees(reader.readLocked(one.field()), one.field(), 1);
  }

  private void cutAllPower() {
    sim.servers.forEach(server -> sim.faults.stop(server, FakeProcess.Death.POWER_LOSS));
    sim.faults.healAll();
  }

  private String warnings() {
    return sim.servers.stream().map(server -> server.status().warnings()).toList().toString();
  }
}
