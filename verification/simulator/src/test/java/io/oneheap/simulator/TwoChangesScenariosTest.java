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
import org.junit.jupiter.api.Test;

/**
 * The promise {@code counted}. Node {@code b} changes a counter twice: under a lock that {@code a}
 * uses too, and then under one that it does not. Node {@code a} hears of both in one invalidation.
 * The first change must not excuse a write that overwrites the second.
 */
class TwoChangesScenariosTest extends StripesStory {
  // The counter is on stripe 0, and these locks are on stripe 1.
  private static final long COMMON = Ids.named(1L << 40 | 1);
  private static final long WRONG = Ids.named(2L << 40 | 1);
  private static final long OWN = Ids.named(3L << 40 | 1);

  /** Each increment holds one lock from its read to its write. This one reads in a getter. */
  @Test
  void aSectionThatReadBetweenTheChangesIsRefused() {
    Adder slow = new Adder(a).readCounter().finish();
    Adder rival = new Adder(b);
    Faults.Fault late = holdMessagesTo(a, 0);
    rival.increment(COMMON);
    slow.lock(COMMON).run(() -> slow.strand.readView().enterCall());
    slow.read(slow.strand, two.detail().object, version -> {});
    slow.finish();
    succeeds(b.thread().increment(two.detail())); // So the call's moment cannot move on.
    aWhile();
    rival.increment(WRONG);
    late.heal();

    slow.readCounter().run(() -> slow.strand.readView().leave(false));
    slow.addOne().unlock(COMMON).finish();

    assertThat(rival.failures).isEmpty();
    assertThat(slow.failures).allMatch(BatchRefusedException.class::isInstance);
    int returned = 3 - slow.failures.size();
    assertThat(new Adder(join("c")).readCounter().finish().seen)
        .as("the counter, after %d increments that returned", returned)
        .isEqualTo(returned);
  }

  @Test
  void aSectionThatReadBeforeBothChangesIsRefused() {
    Adder slow = new Adder(a).lock(OWN).readCounter().finish();
    new Adder(b).increment(COMMON).increment(WRONG);

    slow.lock(COMMON).addOne().unlock(COMMON).unlock(OWN).finish();

    assertThat(slow.failures)
        .as("failures of the write over a change under another lock")
        .isNotEmpty()
        .allMatch(BatchRefusedException.class::isInstance);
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
      if (strand.holds(home.handle(OWN))) {
        unlock(OWN);
      }
    }
  }
}
