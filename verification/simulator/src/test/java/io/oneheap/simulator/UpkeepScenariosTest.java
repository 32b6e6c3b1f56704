package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.oneheap.NodeStatistics;
import io.oneheap.simulator.cluster.SimulatedThread;
import org.junit.jupiter.api.Test;

/** What a node spends on staying a member of two stripes, over ten seconds. */
class UpkeepScenariosTest extends StripesStory {
  private static final int HEADER_BYTES = 4;
  private static final int RENEWAL_BYTES = 9;
  private static final int RENEWALS = 2 * 40;
  private static final int MIRROR_PINGS = 4 * 10;
  private static final long IDLE_BYTES =
      RENEWALS * (HEADER_BYTES + RENEWAL_BYTES) + MIRROR_PINGS * (HEADER_BYTES + 1);

  @Test
  void anIdleNodeOnlyRenewsAndPingsTheMirrors() {
    aWhile();
    NodeStatistics before = a.core.statistics();

    sim.world.runFor(10 * SECOND);

    NodeStatistics after = a.core.statistics();
    assertThat(after.upkeepBytesSent() - before.upkeepBytesSent())
        .isCloseTo(IDLE_BYTES, withinPercentage(10));
    assertThat(after.bytesReceived() - before.bytesReceived())
        .isCloseTo(IDLE_BYTES, withinPercentage(10));
  }

  @Test
  void aBusyNodesRenewalsShareItsFrames() {
    SimulatedThread writer = a.thread();
    for (int i = 0; i < 1000; i++) {
      writer.increment(one.detail()).increment(two.detail()).sleep(10 * MILLISECOND);
    }
    long before = a.core.statistics().upkeepBytesSent();

    sim.world.runFor(10 * SECOND);

    assertThat(a.core.statistics().upkeepBytesSent() - before).isLessThan(IDLE_BYTES);
    succeeds(writer);
  }

  @Test
  void aLoanGoesBackWithTheNextFrameUnlessItsLenderAsks() {
    SimulatedThread lender = a.thread();
    for (int loan = 0; loan < 10; loan++) {
      succeeds(lender.increment(two.field()).increment(two.field()).increment(two.field()));
      long start = sim.world.nowNanos();
      succeeds(b.thread().increment(two.field()));
      sim.world.runFor(2 * MILLISECOND);
      succeeds(lender.increment(two.field()));
      assertThat(sim.world.nowNanos() - start).isLessThan(12 * MILLISECOND);
    }

    assertThat(sim.trace.count("lent")).isEqualTo(10);
    assertThat(sim.trace.count("recall")).as("of each loan, and of most returns").isGreaterThan(15);
  }

  @Test
  void oneStripesRenewalsDoNotMakeCallsWaitForAnother() {
    SimulatedThread writer = a.thread();
    SimulatedThread reader = ran(b.thread().read(two.detail()));
    for (int i = 0; i < 200; i++) {
      writer.increment(one.detail()).sleep(10 * MILLISECOND);
      reader.call(() -> reader.read(two.detail())).sleep(10 * MILLISECOND);
    }

    succeeds(writer, reader);

    assertThat(b.core.statistics().catchUps()).isZero();
  }
}
