package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many nodes call a delegated method that adds one to a count. */
class DelegationScenariosTest extends Story {
  private final LongSummaryStatistics waitsNanos = new LongSummaryStatistics();
  private final List<Long> results = new ArrayList<>();

  @Test
  void withTwoHundredCallersAndSomeReadersTheLockStaysPutAndEveryWaitIsShort() {
    List<SimulatedNode> nodes = IntStream.range(0, 200).mapToObj(i -> sim.node("n" + i)).toList();
    sim.await("the nodes", () -> nodes.stream().allMatch(SimulatedNode::hasLease));
    nodes.forEach(node -> threadOn(node).serve(null));
    List<CounterThread> callers = nodes.stream().map(this::threadOn).toList();
    callers.get(0).call();
    sim.await("the first call", callers.get(0).steps::isEmpty);
    long grants = sim.trace.count("grant");
    long batches = sim.trace.count("batch");

    int rounds = 10;
    int readers = 5;
    for (int round = 0; round < rounds; round++) {
      callers.forEach(CounterThread::call);
    }
    for (SimulatedNode node : nodes.subList(1, 1 + readers)) {
      sim.world.runFor(2 * MILLISECOND);
      threadOn(node).readLocked();
    }
    callers.forEach(caller -> sim.await("a caller", caller.steps::isEmpty));
    aWhile();

    int calls = 1 + rounds * nodes.size();
    assertThat(results).doesNotHaveDuplicates().hasSize(calls).contains(1L, (long) calls);
    assertThat(waitsNanos.getCount()).isEqualTo(calls + readers);
    assertThat(waitsNanos.getMax()).isLessThan(30 * MILLISECOND);
    assertThat(sim.trace.count("grant") - grants).isLessThanOrEqualTo(2L * readers);
    assertThat(sim.trace.count("batch") - batches).isLessThan(calls);
  }

  private CounterThread threadOn(SimulatedNode node) {
    return new CounterThread(sim, node, results, waitsNanos);
  }
}
