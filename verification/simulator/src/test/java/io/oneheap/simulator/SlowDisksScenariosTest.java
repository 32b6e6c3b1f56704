package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.cluster.SimulatedServer;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All three disks are slow together, so no other active would do better. Times are simulated. */
class SlowDisksScenariosTest extends Story {
  @AfterEach
  void mendTheDisks() {
    slowAllDisks(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 600, 900})
  void theActiveStaysWhileNodesWorkAndJoin(long millis) {
    long view = sim.active().status().view();
    slowAllDisks(millis);
    for (int round = 0; round < 10; round++) {
      List.of("c", "d").forEach(name -> sim.node(name + sim.world.nowNanos()));
      workFor(SECOND);
    }
    workFor(20 * SECOND);

    assertThat(sim.active().status().view()).isEqualTo(view);
  }

  @Test
  void leasesSeldomLapse() {
    slowAllDisks(600);
    int lapsed = 0;
    for (int tenth = 0; tenth < 600; tenth++) {
      if (tenth % 20 == 0) {
        a.thread().increment(one.field());
      }
      sim.world.runFor(SECOND / 10);
      lapsed += b.hasLease() ? 0 : 1;
    }

    assertThat(lapsed).isLessThan(30);
  }

  @Test
  void aFailoverTakesOneBid() {
    slowAllDisks(600);
    workFor(5 * SECOND);
    SimulatedServer first = sim.active();
    long view = first.status().view();
    first.pause();
    sim.poll("a successor", () -> hasSuccessor(first));

    assertThat(sim.servers).allMatch(server -> server.status().view() < view + 3);
    first.resume();
  }

  @Test
  void anActiveWhoseDiskIsStuckStillYields() {
    slowAllDisks(600);
    workFor(5 * SECOND);
    SimulatedServer first = sim.active();
    first.disk.setStuck(true);
    a.thread().increment(one.field());
    sim.world.runFor(12 * SECOND);

    assertThat(hasSuccessor(first)).isTrue();
    first.disk.setStuck(false);
  }

  private boolean hasSuccessor(SimulatedServer first) {
    return sim.servers.stream().anyMatch(server -> server != first && server.status().isActive());
  }

  private void slowAllDisks(long millis) {
    long nanos = millis * MILLISECOND;
    sim.servers.forEach(server -> server.disk.setLatency(nanos, nanos + nanos / 50));
  }

  private void workFor(long nanos) {
    for (long end = sim.world.nowNanos() + nanos; sim.world.nowNanos() < end; ) {
      succeeds(a.thread().increment(one.field()), b.thread().increment(two.field()));
    }
  }
}
