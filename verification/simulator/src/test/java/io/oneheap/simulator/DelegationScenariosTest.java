package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapException;
import io.oneheap.node.engine.delegation.Run;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.workload.TillWorker;
import io.oneheap.simulator.workload.Tills;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Many nodes call a delegated method that adds one to a count. */
class DelegationScenariosTest extends Story {
  private static final long COUNTER = Tills.TILLS.get(0);

  private final LongSummaryStatistics waitsNanos = new LongSummaryStatistics();
  private final List<Long> results = new ArrayList<>();

  @Test
  void withTwoHundredCallersAndSomeReadersTheLockStaysPutAndEveryWaitIsShort() {
    List<SimulatedNode> nodes = IntStream.range(0, 200).mapToObj(i -> sim.node("n" + i)).toList();
    sim.await("the nodes", () -> nodes.stream().allMatch(SimulatedNode::hasLease));
    nodes.forEach(node -> new Adder(node).serve(null));
    List<Adder> callers = nodes.stream().map(Adder::new).toList();
    callers.get(0).call();
    sim.await("the first call", callers.get(0).steps::isEmpty);
    long grants = sim.trace.count("grant");
    long batches = sim.trace.count("batch");

    int rounds = 10;
    int readers = 5;
    for (int round = 0; round < rounds; round++) {
      callers.forEach(Adder::call);
    }
    for (SimulatedNode node : nodes.subList(1, 1 + readers)) {
      sim.world.runFor(2 * MILLISECOND);
      new Adder(node).readLocked();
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

  /** A thread that calls, serves or reads. */
  private final class Adder extends TillWorker {
    private final Handle counter;
    private long beganNanos;

    Adder(SimulatedNode node) {
      super(sim, node, sim.tills);
      counter = node.handle(COUNTER);
    }

    void call() {
      run(() -> beganNanos = world.nowNanos());
      await(
          () -> core.call(strand, counter, new Object[] {"add"}),
          answer -> {
            if (answer.length > 0) {
              results.add((Long) answer[0]);
              return;
            }
            steps.add(() -> core.acquire(strand, counter, Mode.WRITE));
            add(strand, results::add);
            steps.add(() -> core.release(strand, counter));
          });
      run(() -> waitsNanos.accept(world.nowNanos() - beganNanos));
    }

    void readLocked() {
      beganNanos = world.nowNanos();
      steps.add(() -> core.acquire(strand, counter, Mode.READ));
      steps.add(() -> core.release(strand, counter));
      run(() -> waitsNanos.accept(world.nowNanos() - beganNanos));
    }

    void serve(@Nullable Run ended) {
      await(() -> core.nextRun(strand, ended), this::serveAll);
    }

    private void serveAll(Run run) {
      if (run.next() == null) {
        serve(run);
      } else {
        add(run.strand(), run::answer);
        run(() -> serveAll(run));
      }
    }

    private void add(Strand holder, Consumer<Long> then) {
      read(
          holder,
          COUNTER,
          version -> {
            long count = version.get(0) instanceof Long old ? old + 1 : 1;
            steps.add(() -> core.set(holder, counter, 0, count));
            run(() -> then.accept(count));
          });
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      throw failure;
    }
  }
}
