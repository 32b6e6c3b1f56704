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
 * A crowd ships a section for the first time, so no caller knows yet which objects to name. If each
 * body waited for its own fetch, the holder would serve one such call in each round trip.
 */
class FindingHolderTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void bodiesThatMissACopyHoldUpNoOthers(int stripes) {
    Setup setup = Setup.PLAIN.withStripes(stripes).withReplica(Setup.replica(1 << 20, 1 << 30));
    Simulation sim = new Simulation(new World(1), setup, null);
    SeatRush rush = new SeatRush(sim, 40, 25);
    sim.network.setDelay(4 * MILLISECOND, 6 * MILLISECOND);
    rush.thinkNanos = 20 * MILLISECOND;
    rush.bodyNanos = 30 * MICROSECOND;
    rush.speculates = false;
    rush.findsCart = true;

    rush.start();
    sim.world.runFor(SECOND);

    assertThat(rush.stepsDone).isGreaterThan(3000);
    assertThat(sim.trace.count("decline")).isZero();
    assertThat(rush.end()).isTrue();
  }
}
