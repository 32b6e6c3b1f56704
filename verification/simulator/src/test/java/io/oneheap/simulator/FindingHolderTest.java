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
  private Simulation sim;
  private SeatRush rush;

  private void begin(long seed, int stripes, int nodes) {
    Setup setup = Setup.PLAIN.withStripes(stripes).withReplica(Setup.replica(1 << 20, 1 << 30));
    sim = new Simulation(new World(seed), setup, null);
    rush = new SeatRush(sim, nodes, 25);
    sim.network.setDelay(4 * MILLISECOND, 6 * MILLISECOND);
    rush.thinkNanos = 20 * MILLISECOND;
    rush.bodyNanos = 30 * MICROSECOND;
    rush.speculates = false;
    rush.findsCart = true;
    rush.start();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void bodiesThatMissACopyHoldUpNoOthers(int stripes) {
    begin(1, stripes, 40);

    sim.world.runFor(SECOND);

    assertThat(rush.stepsDone).isGreaterThan(3000);
    assertThat(sim.trace.count("decline")).isZero();
    assertThat(rush.end()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void seatsAndCartsAgreeThoughAnActiveDiesMeanwhile(int seed) {
    int stripes = 1 + seed % 3;
    begin(seed, stripes, 6);
    rush.hasFaults = true;
    sim.world.runFor(sim.world.between(40 * MILLISECOND, 140 * MILLISECOND));

    sim.faults.kill(sim.stripes.get(seed / 3 % stripes).active());
    sim.world.runFor(SECOND);

    sim.faults.healAll();
    assertThat(rush.end()).isTrue();
  }
}
