package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MICROSECOND;
import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A few of a hot lock's calls would lose an update. The others must not all take the lock. */
class ConflictInRushTest {
  private static final int CONFLICTS = 4;

  @ParameterizedTest
  @CsvSource({
    "1, false, false, 16",
    "1, false, true, 40",
    "1, true, false, 16",
    "4, true, false, 16"
  })
  void fewCallsTakeTheLock(int stripes, boolean delegates, boolean readsFirst, int mostGrants) {
    Setup setup = Setup.PLAIN.withStripes(stripes).withReplica(Setup.replica(1 << 20, 1 << 30));
    Simulation sim = new Simulation(new World(1), setup, null);
    SeatRush rush = new SeatRush(sim, 30, 4);
    sim.network.setDelay(2 * MILLISECOND, 8 * MILLISECOND);
    rush.thinkNanos = 100 * MILLISECOND;
    rush.bodyNanos = 150 * MICROSECOND;
    rush.speculates = false;
    rush.delegates = delegates;
    rush.readsFirst = readsFirst;
    rush.start();
    sim.world.runFor(2 * SECOND);
    long grants = sim.trace.count("grant");

    for (int i = 0; i < CONFLICTS; i++) {
      rush.conflictsToCome++;
      sim.world.runFor(SECOND);
    }

    assertThat(sim.trace.count("grant") - grants).isLessThanOrEqualTo(mostGrants);
    assertThat(rush.end()).isTrue();
    assertThat(rush.stepsRefused).isEqualTo(CONFLICTS);
  }
}
