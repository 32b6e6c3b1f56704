package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Partitions;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.faults.SimulatedOperator;
import io.oneheap.simulator.world.World;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * On a slow network, something keeps the callers of a lock of stripe 0 from shipping. They must not
 * queue for the lock, and once that is over the same load must be served about as fast.
 */
class CollapseTest {
  private static final int CALLS_A_SECOND = 1000;
  private static final long TIME_LIMIT_NANOS = 5 * SECOND;

  private Simulation sim;
  private SeatRush rush;

  private void begin(int stripes, int nodes, int threads, int offeredASecond) {
    Setup setup =
        Setup.PLAIN
            .withStripes(stripes)
            .withReplica(Setup.replica(1 << 20, 1 << 30))
            .withTimeLimit(TIME_LIMIT_NANOS);
    sim = new Simulation(new World(1), setup, null);
    rush = new SeatRush(sim, nodes, threads);
    sim.network.setDelay(5 * MILLISECOND, 10 * MILLISECOND);
    rush.bodyNanos = SECOND / CALLS_A_SECOND;
    rush.thinkNanos = SECOND * nodes * threads / offeredASecond;
    rush.speculates = false;
  }

  @AfterEach
  void seatsAndCartsAgree() {
    sim.faults.healAll();
    assertThat(rush.end()).isTrue();
  }

  @Test
  void moreCallersThanANodeHasPlacesFor() {
    begin(1, 3, Answers.OPEN_CALLS + 500, CALLS_A_SECOND);
    rush.bodyNanos /= 4;
    long thinkNanos = rush.thinkNanos;
    rush.thinkNanos = 100 * MILLISECOND;
    rush.start();
    sim.world.runFor(2 * SECOND);
    rush.thinkNanos = thinkNanos;

    assertThat(rateFor(2 * SECOND)).isGreaterThan(3 * CALLS_A_SECOND);
    assertThat(rush.handOffs).isLessThanOrEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({"0,1,10,600", "1,2,64,4000"})
  void aMove(int source, int target, int threads, int offeredASecond) {
    begin(3, 40, threads, offeredASecond);
    rush.start();
    sim.world.runFor(2 * SECOND);
    int rate = rateFor(2 * SECOND);
    int handOffs = rush.handOffs;

    SimulatedOperator.move(
        sim, sim.stripes.get(source), Partitions.parse("" + source), target, Integer.MAX_VALUE);
    sim.await("the lull", () -> sim.trace.count("holdCalls") > 0);
    long lullNanos = sim.world.nowNanos();
    sim.await("the move", () -> sim.owners.of(Ids.of(1, source)) == target);

    assertThat(sim.world.nowNanos() - lullNanos).isLessThan(SECOND);
    sim.world.runFor(2 * SECOND);
    assertThat(rateFor(2 * SECOND)).isGreaterThan(rate * 2 / 3);
    assertThat(rush.handOffs - handOffs).isLessThanOrEqualTo(8);
  }

  @Test
  void aMoveThatWaitsForAPausedNode() {
    begin(3, 4, 16, 600);
    SimulatedNode idle = sim.node("idle");
    rush.start();
    sim.world.runFor(3 * SECOND);
    int rate = rateFor(SECOND);

    SimulatedOperator.move(sim, sim.stripes.get(1), Partitions.parse("1"), 2, Integer.MAX_VALUE);
    sim.await("the lull", () -> sim.trace.count("holdCalls") > 0);
    var pause = sim.faults.pause(idle);
    sim.world.runFor(SECOND);
    assertThat(rateFor(SECOND)).isGreaterThan(rate * 2 / 3);

    pause.heal();
    sim.await("the move", () -> sim.owners.of(Ids.of(1, 1)) == 2);
  }

  /** As in a large fleet, there is no moment at which every node runs. */
  @ParameterizedTest
  @ValueSource(ints = {800, 2000})
  void aMoveAmongNodesThatPauseInTurn(int pauseMillis) {
    begin(3, 2, 2, 20);
    List<SimulatedNode> idle = List.of(sim.node("x"), sim.node("y"), sim.node("z"));
    rush.start();
    sim.world.runFor(3 * SECOND);

    SimulatedOperator.move(sim, sim.stripes.get(1), Partitions.parse("1"), 2, Integer.MAX_VALUE);
    for (int turn = 0; turn < 60 && sim.owners.of(Ids.of(1, 1)) != 2; turn++) {
      var pause = sim.faults.pause(idle.get(turn % idle.size()));
      sim.world.runFor(pauseMillis * MILLISECOND);
      pause.heal();
    }

    assertThat(sim.owners.of(Ids.of(1, 1))).isEqualTo(2);
  }

  @Test
  void anOutageThatOutlastsTheTimeLimit() {
    begin(3, 40, 16, 600);
    rush.start();
    sim.world.runFor(3 * SECOND);
    int rate = rateFor(2 * SECOND);
    int handOffs = rush.handOffs;

    rush.hasFaults = true;
    rush.mayTimeOut = true;
    sim.faults.killStripe(1);
    sim.world.runFor(4 * TIME_LIMIT_NANOS);
    assertThat(rush.stepsTimedOut).as("threads that the outage has failed").isPositive();
    sim.faults.healAll();
    sim.world.runFor(3 * SECOND);

    assertThat(rateFor(2 * SECOND)).isGreaterThan(rate * 2 / 3);
    assertThat(rush.handOffs - handOffs).isLessThanOrEqualTo(8);
  }

  /** Each section that runs in place moves both locks. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aCounterInsideEachSection(int stripes) {
    begin(stripes, 4, 4, 10 * CALLS_A_SECOND);
    rush.createCounter();
    rush.buyersWithTickets = Integer.MAX_VALUE;
    rush.inPlaceOneIn = 1;
    rush.start();
    int unshipped = rateFor(2 * SECOND);

    rush.inPlaceOneIn = 4;
    assertThat(rateFor(2 * SECOND)).isGreaterThan(unshipped * 2 / 3);
    rush.inPlaceOneIn = 0;
    sim.world.runFor(3 * SECOND);
    int handOffs = rush.handOffs;

    assertThat(rateFor(2 * SECOND)).isGreaterThan(unshipped);
    assertThat(rush.handOffs).isEqualTo(handOffs);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "3,1", "1,600"})
  void anInnerLockThatAnotherNodeUses_behindABacklog(int stripes, int nested) {
    int threads = 600;
    begin(stripes, 3, threads / 3, 10 * CALLS_A_SECOND);
    rush.createCounter();
    rush.start();
    sim.world.runFor(2 * SECOND);
    int rate = rateFor(SECOND);
    int steps = rush.stepsDone;
    rush.buyersWithTickets = nested;
    rush.useCounterElsewhere(20 * MILLISECOND);

    assertThat(rateFor(6 * SECOND)).isGreaterThan(rate / 3);
    assertThat(rush.stepsWithTickets / nested)
        .isGreaterThanOrEqualTo((rush.stepsDone - steps) / threads * 2 / 3);
  }

  @ParameterizedTest
  @CsvSource({"1,400", "3,400", "1,1500"})
  void bodiesThatTakeLongerThanTheirTimeLimit(int stripes, int bodyMillis) {
    begin(stripes, 3, 16, 60);
    rush.start();
    sim.world.runFor(SECOND);
    rush.bodyNanos = bodyMillis * MILLISECOND;
    rush.limitNanos = 100 * MILLISECOND;
    sim.world.runFor(3 * SECOND);
    int sold = rush.stepsDone - rush.stepsTooLate;
    sim.world.runFor(12 * rush.bodyNanos);

    assertThat(rush.stepsDone - rush.stepsTooLate - sold).isGreaterThanOrEqualTo(9);
    assertThat(rush.stepsTooLate).isGreaterThan(100);
    rush.bodyNanos = MILLISECOND;
    sim.world.runFor(3 * SECOND);
    int late = rush.stepsTooLate;
    assertThat(rateFor(2 * SECOND)).isGreaterThan(40);
    assertThat(rush.stepsTooLate - late).as("refused, once bodies are quick").isLessThan(20);
  }

  /** Each node's queue is longer than the lock's turn there. */
  @Test
  void aCrowdThatCannotShipDoesNotStarveThoseWhoCan() {
    begin(3, 3, 600, 10 * CALLS_A_SECOND);
    rush.shippingOneIn = 10;
    rush.start();
    sim.world.runFor(3 * SECOND);
    int shipped = rush.stepsOfShippers;
    int inPlace = rush.stepsDone - shipped;
    sim.world.runFor(6 * SECOND);
    shipped = rush.stepsOfShippers - shipped;
    inPlace = rush.stepsDone - rush.stepsOfShippers - inPlace;
    sim.network.setDelay(MILLISECOND / 20, MILLISECOND / 10); // So that the crowd ends soon.

    assertThat(shipped).isGreaterThan(inPlace / 9);
    assertThat(inPlace).isGreaterThan(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aHolderOfDelegatedCallsThatStandsStill(int stripes) {
    begin(stripes, 40, 4, 600);
    rush.delegates = true;
    rush.start();
    sim.world.runFor(4 * SECOND);
    int rate = rateFor(SECOND);
    int handOffs = rush.handOffs;

    SimulatedNode holder = requireNonNull(rush.holder());
    rush.hasFaults = true;
    rush.mayExpire.add(holder);
    sim.faults.pause(holder);
    sim.world.runFor(ServerSettings.LEASE_NANOS + 2 * SECOND);

    assertThat(rateFor(2 * SECOND)).isGreaterThan(rate * 2 / 3);
    assertThat(rush.handOffs - handOffs).isLessThanOrEqualTo(8);
  }

  private int rateFor(long nanos) {
    int steps = rush.stepsDone;
    sim.world.runFor(nanos);
    return (int) ((rush.stepsDone - steps) * SECOND / nanos);
  }
}
