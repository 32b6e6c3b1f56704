package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.cluster.SimulatedThread;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Packets are lost between servers and nodes, and never between servers. Times are simulated. */
class LossyLinkScenariosTest extends Story {
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedThread> threads = new ArrayList<>();
  private SimulatedServer first;

  @BeforeEach
  void joinFourNodes() {
    nodes.addAll(List.of(a, b, join("c"), join("d")));
    nodes.forEach(node -> threads.add(node.thread()));
    first = sim.active();
  }

  @Test
  void anActiveThatLosesPacketsToNodesHandsOverWithinFiveSecondsAndStaysAMirror() {
    lose(List.of(first), nodes);

    assertThat(workUntil(() -> !first.status().isActive(), 5 * SECOND)).isTrue();
    sim.awaitAllInStep();
    assertViewLasts();
  }

  @Test
  void nothingMovesIfEveryServerLosesPackets() {
    lose(sim.servers, nodes);
    assertViewLasts();
  }

  @Test
  void nothingMovesForOneNodesLosses() {
    lose(List.of(first), List.of(a));
    assertViewLasts();
  }

  @Test
  void aPauseThatEveryNodeNoticesMovesNothing() {
    long view = first.status().view();
    for (int pause = 0; pause < 4; pause++) {
      first.pause();
      sim.world.after(300 * MILLISECOND, first::resume);
      assertThat(workUntil(() -> first.status().view() != view, 2500 * MILLISECOND)).isFalse();
    }
  }

  private void lose(List<SimulatedServer> from, List<SimulatedNode> to) {
    for (SimulatedServer server : from) {
      to.forEach(node -> sim.network.loseOnRoute(server.host(), node.host(), 5));
    }
  }

  private void assertViewLasts() {
    SimulatedServer active = sim.active();
    long view = active.status().view();
    assertThat(workUntil(() -> active.status().view() != view, 30 * SECOND)).isFalse();
  }

  /** Returns whether the condition came true in that time. */
  private boolean workUntil(BooleanSupplier condition, long limitNanos) {
    long endNanos = sim.world.nowNanos() + limitNanos;
    while (!condition.getAsBoolean() && sim.world.nowNanos() < endNanos) {
      threads.stream()
          .filter(SimulatedThread::isIdle)
          .forEach(thread -> thread.increment(one.field()));
      sim.world.runFor(20 * MILLISECOND);
    }
    return condition.getAsBoolean();
  }
}
