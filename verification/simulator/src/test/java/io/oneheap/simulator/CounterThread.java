package io.oneheap.simulator;

import io.oneheap.HeapException;
import io.oneheap.node.engine.delegation.Run;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.workload.TillWorker;
import io.oneheap.simulator.workload.Tills;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A thread that adds one to a count by a delegated call, serves such calls, or reads. */
final class CounterThread extends TillWorker {
  private static final long COUNTER = Tills.TILLS.get(0);
  private static final Object[] ADD = {"add"};

  private final Handle counter;
  private final List<Long> results;
  private final LongSummaryStatistics waitsNanos;
  private long beganNanos;

  CounterThread(
      Simulation sim, SimulatedNode node, List<Long> results, LongSummaryStatistics waitsNanos) {
    super(sim, node, sim.tills);
    this.results = results;
    this.waitsNanos = waitsNanos;
    counter = node.handle(COUNTER);
  }

  void call() {
    run(() -> beganNanos = world.nowNanos());
    await(
        () -> core.call(strand, counter, ADD),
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

  /** Takes the call's first step before the node handles another message. */
  void callAtOnce() {
    core.call(strand, counter, ADD);
    call();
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
