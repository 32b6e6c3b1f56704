package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.stripe.member.Outboxes;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node {@code a} keeps changing twenty groups, while the active's packets begin to queue. */
class FullNetworkScenariosTest extends Story {
  @Override
  Setup plainSetup() {
    return Setup.PLAIN.withGroups(20);
  }

  @Test
  void aNodeInACrowdSpacesItsFramesOnlyWhileTheNetworkQueues() {
    for (int node = 0; node < Outboxes.CROWD; node++) {
      join("c" + node);
    }
    assertThat(framesForABusySecond()).isGreaterThan(300);

    delayTheActive(4 * MILLISECOND);
    assertThat(framesForABusySecond()).isLessThan(175); // They are 6 ms apart.

    delayTheActive(0);
    assertThat(framesForABusySecond()).isGreaterThan(300);
  }

  @Test
  void oneOfAFewNeverDoes() {
    delayTheActive(4 * MILLISECOND);
    assertThat(framesForABusySecond()).isGreaterThan(300);
  }

  private void delayTheActive(long nanos) {
    sim.network.impair(sim.stripes.get(0).active().host(), nanos, 0);
    sim.world.runFor(SECOND + 500 * MILLISECOND);
  }

  private long framesForABusySecond() {
    List<SimulatedThread> writers =
        sim.layout.groups.stream()
            .map(
                group -> {
                  SimulatedThread writer = a.thread();
                  for (int step = 0; step < 100; step++) {
                    writer.sleep(sim.world.between(0, 30 * MILLISECOND)).increment(group.field());
                  }
                  return writer;
                })
            .toList();
    long before = a.lastWire(0).framesSent;
    sim.world.runFor(SECOND);
    long frames = a.lastWire(0).framesSent - before;
    writers.forEach(this::succeeds);
    return frames;
  }
}
