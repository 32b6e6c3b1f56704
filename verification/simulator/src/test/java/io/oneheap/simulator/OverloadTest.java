package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.world.World;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On a slow network, one lock of stripe 0 is offered four times what it can serve. */
class OverloadTest {
  private static final int CALLS_A_SECOND = 500;
  private static final int THREADS = 1000;

  private long seed = 1;
  private Simulation sim;
  private SeatRush rush;

  private void begin(int stripes, int nodes) {
    Setup setup = Setup.PLAIN.withStripes(stripes).withReplica(Setup.replica(1 << 20, 1 << 30));
    sim = new Simulation(new World(seed), setup, null);
    rush = new SeatRush(sim, nodes, THREADS / nodes);
    sim.network.setDelay(5 * MILLISECOND, 15 * MILLISECOND);
    rush.bodyNanos = SECOND / CALLS_A_SECOND;
    rush.thinkNanos = THREADS * rush.bodyNanos / 4;
    rush.speculates = false;
    rush.start();
    sim.world.runFor(2 * SECOND);
  }

  @AfterEach
  void seatsAndCartsAgree() {
    sim.faults.healAll();
    assertThat(rush.end()).isTrue();
  }

  @Test
  void twoHundredNodesEachGetHalfTheirShare() {
    begin(2, 200);

    servesMostOfItsBest();

    assertThat(IntStream.of(rush.stepsOfNodes).min().orElseThrow())
        .isGreaterThanOrEqualTo(rush.stepsDone / 200 / 2);
    assertThat(sim.trace.count("decline")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNewViewSendsNoCrowdToTheLock(int stripe) {
    begin(3, 20);
    sim.faults.kill(sim.stripes.get(stripe).active());

    recoversWithin(2 * SECOND);
  }

  /** In some seeds the outage finds a run waiting behind the one that it holds up. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 5})
  void norDoesAnotherStripesOutage(long seed) {
    this.seed = seed;
    begin(3, 20);
    rush.hasFaults = true;
    sim.faults.killStripe(1);
    sim.world.runFor(5 * SECOND);
    sim.faults.healAll();

    recoversWithin(2 * SECOND);
  }

  @Test
  void aHolderThatCannotHearAnotherStripeIsReplaced() {
    begin(3, 20);
    sim.faults.stall(faultyHolder(), 1, false, true);

    recoversWithin(ServerSettings.LEASE_NANOS + 2 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void soIsOneThatStandsStill(int stripes) {
    begin(stripes, 20);
    sim.faults.pause(faultyHolder());

    recoversWithin(ServerSettings.LEASE_NANOS + 2 * SECOND);
  }

  private SimulatedNode faultyHolder() {
    SimulatedNode holder = requireNonNull(rush.holder());
    rush.mayExpire.add(holder);
    return holder;
  }

  private void recoversWithin(long nanos) {
    rush.hasFaults = true;
    sim.world.runFor(nanos);
    servesMostOfItsBest();
    assertThat(rush.stepsInPlace).isLessThanOrEqualTo(8);
  }

  private void servesMostOfItsBest() {
    int steps = rush.stepsDone;
    sim.world.runFor(2 * SECOND);
    assertThat((rush.stepsDone - steps) / 2).isGreaterThanOrEqualTo(CALLS_A_SECOND * 8 / 10);
  }
}
