package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MICROSECOND;
import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.world.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One hot lock on a slow network, with its callers' sessions on four stripes. */
class SeatRushTest {
  private final Simulation sim =
      new Simulation(
          new World(1),
          Setup.PLAIN.withStripes(4).withReplica(Setup.replica(1 << 20, 1 << 30)),
          null);
  private SeatRush rush;

  private void begin(int nodes, int threads) {
    rush = new SeatRush(sim, nodes, threads);
    sim.network.setDelay(2 * MILLISECOND, 8 * MILLISECOND);
    rush.thinkNanos = 500 * MILLISECOND;
    rush.bodyNanos = 150 * MICROSECOND;
    rush.start();
  }

  @AfterEach
  void seatsAndCartsAgree() {
    assertThat(rush.end()).isTrue();
  }

  @Test
  void nodesWhoseCopiesAreAlwaysOldGoOnSpeculating() {
    begin(60, 8);
    sim.world.runFor(6 * SECOND);

    assertThat(countInTwoSeconds("offer")).isZero();
  }

  @Test
  void theCallsThatNeedASlowStripeAreNotPassedUntilTheyGiveUp() {
    begin(60, 8);
    rush.speculates = false;
    sim.stripes
        .get(2)
        .servers
        .forEach(server -> sim.network.impair(server.host(), 40 * MILLISECOND, 0));
    sim.world.runFor(SECOND);

    assertThat(countInTwoSeconds("grant")).isZero();
    assertThat(sim.trace.count("decline")).isZero();
  }

  @Test
  void sectionsAreShippedAtEachStopOfALockThatManyNodesAwait() {
    begin(60, 8);
    rush.speculates = false;
    rush.inPlaceOneIn = 20;
    sim.world.runFor(2 * SECOND);

    assertThat(countInTwoSeconds("grant")).isGreaterThan(10);
    assertThat(sim.trace.count("decline")).isZero();
  }

  @Test
  void callsPassTheThreadsThatQueueOnTheirHolder() {
    begin(2, 300);
    rush.speculates = false;
    rush.inPlaceOneIn = 2;
    sim.world.runFor(400 * MILLISECOND);
    rush.inPlaceOneIn = 0;

    assertThat(countInTwoSeconds("answered")).isGreaterThan(1000);
  }

  @Test
  void oneCallThatFailsItsRunsSendsFewOthersToTheLock() {
    begin(60, 8);
    rush.speculates = false;
    sim.world.runFor(SECOND);
    rush.spoilNextStep();

    assertThat(countInTwoSeconds("grant")).isBetween(1L, 3L);
  }

  /** Counts a message, and checks that the rush goes on. */
  private long countInTwoSeconds(String message) {
    long before = sim.trace.count(message);
    int steps = rush.stepsDone;
    sim.world.runFor(2 * SECOND);
    assertThat(rush.stepsDone - steps).isGreaterThan(1000);
    return sim.trace.count(message) - before;
  }
}
