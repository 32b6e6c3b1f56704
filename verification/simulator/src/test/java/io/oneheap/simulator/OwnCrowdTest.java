package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MICROSECOND;
import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A crowd finds its lock on its own node. In place, each section would keep that until its batch
 * was saved on both its stripes, and once other nodes shipped, a visit would serve only one.
 */
class OwnCrowdTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void fewOfItsThreadsQueueForTheLock(int nodes) {
    Setup setup = Setup.PLAIN.withStripes(4).withReplica(Setup.replica(1 << 20, 1 << 30));
    Simulation sim = new Simulation(new World(1), setup, null);
    SeatRush rush = new SeatRush(sim, nodes, 300);
    sim.network.setDelay(3 * MILLISECOND, 7 * MILLISECOND);
    rush.thinkNanos = 50 * MILLISECOND;
    rush.bodyNanos = 30 * MICROSECOND;
    rush.speculates = false;

    rush.start();
    sim.world.runFor(2 * SECOND);

    assertThat(rush.stepsInPlace).isLessThan(60);
    assertThat(rush.stepsDone).isGreaterThan(1000);
    assertThat(rush.end()).isTrue();
  }
}
