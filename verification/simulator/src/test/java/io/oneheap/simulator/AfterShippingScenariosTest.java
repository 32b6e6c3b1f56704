package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.node.engine.delegation.Run;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.workload.TillWorker;
import io.oneheap.simulator.workload.Transfers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The promise {@code counted}. Under its own lock, a thread of {@code a} sets a counter to 1, runs
 * a section on a hot lock that saves this, and sets the counter to 2. Before that last write, node
 * {@code c} adds one under another lock. The thread never saw that, wherever its section ran.
 */
class AfterShippingScenariosTest extends Story {
  private static final long HOT = Transfers.ACCOUNTS.get(0);
  private static final long OWN = Ids.named(1L << 40);
  private static final long WRONG = Ids.named(2L << 40);

  /** The first two rows are controls. The stripe sends no object of 20 KB ahead of an answer. */
  @ParameterizedTest
  @CsvSource({"false, 20000", "true, 100", "true, 20000"})
  void theSecondWriteIsRefused(boolean shipped, int objectBytes) {
    Adder caller = new Adder(a);
    caller.lock(OWN).set(1, "x".repeat(objectBytes)).unlock(OWN).finish();
    if (shipped) {
      heatTheLockOnB(caller);
    }
    caller.lock(OWN).readCounter().set(0, 1).offer().finish();
    assertThat(a.core.statistics().sectionsShipped()).isEqualTo(shipped ? 1 : 0);
    Adder rival = new Adder(join("c")).lock(WRONG).readCounter().finish();
    rival.set(0, rival.seen + 1).unlock(WRONG).finish();
    assertThat(rival.failures).isEmpty();

    caller.set(0, 2).unlock(OWN).finish();

    int returned = 3 - caller.failures.size();
    assertThat(caller.failures).allMatch(BatchRefusedException.class::isInstance);
    assertThat(new Adder(join("d")).readCounter().finish().seen)
        .as("the counter, after %d increments that returned", returned)
        .isEqualTo(returned);
  }

  /** An offer that finds the lock on another node warms it, so the next one is shipped. */
  private void heatTheLockOnB(Adder caller) {
    // The first write to a bucket leaves only a read grant.
    Adder holder = new Adder(b).offer().offer().finish();
    caller.offer().finish();
    holder.body(holder.strand);
    holder.finish().serve(null);
  }

  private final class Adder extends TillWorker {
    final List<HeapException> failures = new ArrayList<>();
    int seen;

    private final SimulatedNode home;
    private final Handle counter;

    Adder(SimulatedNode node) {
      super(sim, node, sim.tills);
      home = node;
      counter = node.handle(sim.layout.racedList);
    }

    Adder lock(long lock) {
      steps.add(() -> core.acquire(strand, home.handle(lock), Mode.WRITE));
      return this;
    }

    Adder unlock(long lock) {
      steps.add(() -> core.release(strand, home.handle(lock)));
      return this;
    }

    Adder readCounter() {
      read(strand, counter.id(), version -> seen = version.get(0) instanceof Integer n ? n : 0);
      return this;
    }

    Adder set(int slot, Object value) {
      steps.add(() -> core.set(strand, counter, slot, value));
      return this;
    }

    Adder offer() {
      offer(HOT, new Object[] {"mark"}, answer -> {}, () -> body(strand));
      return this;
    }

    Adder finish() {
      sim.await("a program", steps::isEmpty);
      return this;
    }

    void body(Strand runner) {
      Handle hot = home.handle(HOT);
      steps.add(() -> core.acquire(runner, hot, Mode.WRITE));
      steps.add(() -> core.set(runner, hot, 0, true));
      steps.add(() -> core.release(runner, hot));
    }

    void serve(@Nullable Run ended) {
      await(() -> core.nextRun(strand, ended), this::serveAll);
    }

    private void serveAll(Run run) {
      if (run.next() == null) {
        serve(run);
        return;
      }
      body(run.strand());
      run(() -> run.answer(0));
      run(() -> serveAll(run));
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      failures.add(failure);
    }
  }
}
