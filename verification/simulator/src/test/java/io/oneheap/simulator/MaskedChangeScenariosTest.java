package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.workload.TillWorker;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The promise {@code counted}. Two threads of {@code a} add one to a counter under one lock, the
 * second behind the first's unsaved batch. It reads the counter in a getter, whose moment is older
 * than an increment that {@code b} makes under another lock. So its write must be refused.
 */
class MaskedChangeScenariosTest extends Story {
  private static final long OWN = Ids.named(1L << 40);
  private static final long WRONG = Ids.named(2L << 40);

  /** With no failover it is the control, and passes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSecondThreadsWriteIsRefused(boolean failsOver) {
    succeeds(a.thread().read(one.detail()));
    Adder first = new Adder(a).lock(OWN).readCounter().addOne().finish();
    Faults.Fault late = holdMessagesTo(a);
    first.unlock(OWN);
    aWhile();
    Adder second = new Adder(a).lock(OWN);
    second.run(() -> second.strand.readView().enterCall());
    second.read(second.strand, one.detail().object, version -> {});
    second.finish();
    if (failsOver) {
      failOver();
    }
    late.heal();
    first.finish();
    succeeds(b.thread().increment(one.detail())); // So the getter's moment cannot move on.
    aWhile();
    Adder rival = new Adder(b).increment(WRONG);
    aWhile();

    second.readCounter().run(() -> second.strand.readView().leave(false));
    second.addOne().unlock(OWN).finish();

    assertThat(first.failures).isEmpty();
    assertThat(rival.failures).isEmpty();
    assertThat(second.failures).allMatch(BatchRefusedException.class::isInstance);
    int returned = 3 - second.failures.size();
    assertThat(new Adder(join("c")).readCounter().finish().seen)
        .as("the counter, after %d increments that returned", returned)
        .isEqualTo(returned);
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

    Adder increment(long lock) {
      return lock(lock).readCounter().addOne().unlock(lock).finish();
    }

    Adder addOne() {
      steps.add(() -> core.set(strand, counter, 0, seen + 1));
      return this;
    }

    Adder finish() {
      sim.await("a program", steps::isEmpty);
      return this;
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      failures.add(failure);
      strand.readView().leave(false);
    }
  }
}
