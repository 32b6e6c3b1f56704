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
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Packets are lost on their way to nodes, by a fault or a full link. Times are simulated. */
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

  /** A short queue loses packets, which nodes notice. A long one also delays the mirrors' pings. */
  @ParameterizedTest
  @ValueSource(longs = {10, 1000})
  void nothingMovesWhileTheLinkIsOnlyFullOfAnswers(long queueMillis) {
    long view = first.status().view();
    readInBulk(queueMillis, 8 * SECOND);

    assertThat(workUntil(() -> first.status().view() != view, 6 * SECOND)).isFalse();
  }

  @Test
  void anActiveThatLosesPacketsHandsOverSoonAfterBulkReads() {
    readInBulk(10, SECOND);
    lose(List.of(first), nodes);

    assertThat(workUntil(() -> !first.status().isActive(), 10 * SECOND)).isTrue();
  }

  enum Sickness {
    FROZEN,
    STUCK_DISK,
    SLOW_DISK
  }

  @ParameterizedTest
  @EnumSource
  void bulkReadsDoNotShieldAnActiveThatIsSickItself(Sickness sickness) {
    List<SimulatedThread> readers =
        IntStream.range(0, 32).mapToObj(i -> join("reader" + i).thread()).toList();
    sim.servers.forEach(server -> sim.network.limitRate(server.host(), 64 << 20, SECOND));
    readFor(5 * SECOND, readers, 2);

    switch (sickness) {
      case FROZEN -> first.pause();
      case STUCK_DISK -> first.disk.setStuck(true);
      case SLOW_DISK -> first.disk.setLatency(40 * MILLISECOND, 50 * MILLISECOND);
    }
    readFor(5 * SECOND, readers, readers.size());

    assertThat(sim.servers).anyMatch(server -> server != first && server.status().isActive());
    first.disk.setStuck(false);
    first.resume();
  }

  /** Readers first take turns, which the link carries promptly, and then all read at once. */
  private void readInBulk(long queueMillis, long nanos) {
    for (SimulatedServer server : sim.servers) {
      sim.network.limitRate(server.host(), 16 << 20, queueMillis * MILLISECOND);
    }
    List<SimulatedThread> readers =
        IntStream.range(0, 32).mapToObj(i -> join("reader" + i).thread()).toList();
    readFor(5 * SECOND, readers, 2);
    readFor(nanos, readers, readers.size());
    readers.forEach(reader -> sim.dismiss(reader.node));
  }

  private void readFor(long nanos, List<SimulatedThread> readers, int atOnce) {
    for (long end = sim.world.nowNanos() + nanos; sim.world.nowNanos() < end; ) {
      int bytes = 64_000 + sim.world.random().nextInt(1000);
      succeeds(b.thread().lock(two.lock()).pad(two.detail(), bytes).unlock(two.lock()));
      for (int from = 0; from < readers.size(); from += atOnce) {
        List<SimulatedThread> turn = readers.subList(from, from + atOnce);
        turn.forEach(reader -> reader.readLocked(two.detail()));
        turn.forEach(this::succeeds);
      }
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
