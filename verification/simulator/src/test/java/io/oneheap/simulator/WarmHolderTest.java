package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MICROSECOND;
import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Partitions;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.faults.SimulatedOperator;
import io.oneheap.simulator.world.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy lock stays with the node that has compiled its sections, though its active is new. */
class WarmHolderTest {
  private Simulation sim;
  private SeatRush rush;
  private SimulatedNode warm;

  private void begin(int stripes) {
    Setup setup = Setup.PLAIN.withStripes(stripes).withReplica(Setup.replica(1 << 20, 1 << 30));
    sim = new Simulation(new World(1), setup, null);
    rush = new SeatRush(sim, 30, 10);
    sim.network.setDelay(3 * MILLISECOND, 7 * MILLISECOND);
    rush.thinkNanos = 200 * MILLISECOND;
    rush.bodyNanos = 100 * MICROSECOND;
    rush.speculates = false;
    rush.hasFaults = true;
    rush.start();
    sim.world.runFor(SECOND);
    warm = requireNonNull(rush.holder());
  }

  @AfterEach
  void theSameNodeServes() {
    sim.world.runFor(2 * SECOND);
    int steps = rush.stepsDone;
    sim.world.runFor(SECOND);

    assertThat(rush.holder()).isSameAs(warm);
    assertThat(rush.stepsDone - steps).isGreaterThan(700);
    sim.faults.healAll();
    assertThat(rush.end()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void afterAFailover(int stripes) {
    begin(stripes);

    sim.faults.kill(sim.stripes.get(0).active());
  }

  @Test
  void afterAMove() {
    begin(3);

    SimulatedOperator.move(sim, sim.stripes.get(0), Partitions.parse("0"), 1, Integer.MAX_VALUE);
    sim.await("the move", () -> sim.owners.of(Ids.of(1, 0)) == 1);
  }
}
