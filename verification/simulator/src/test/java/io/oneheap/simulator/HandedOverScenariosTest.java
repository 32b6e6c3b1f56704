package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.workload.TillWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Node {@code b} changes a counter, and hands it over through a lock on the other stripe. A thread
 * of {@code a} then uses it under a lock of its own, and must wait for the late invalidation. It
 * has seen the change, so its write must be saved.
 */
class HandedOverScenariosTest extends StripesStory {
  enum Use {
    READ,
    READ_IN_A_CALL,
    BLIND_WRITE
  }

  @ParameterizedTest
  @EnumSource
  void aChangeThatTheThreadWaitedForIsSeen(Use use) {
    int stripe = sim.stripeOf(sim.layout.racedList).index;
    long[] locks =
        LongStream.range(1, 100)
            .map(number -> Ids.named(number << 40 | number))
            .filter(lock -> sim.stripeOf(lock).index != stripe)
            .toArray();
    long handover = locks[0];
    long own = locks[1];
    Owner next = new Owner(a).readCounter().finish();
    Faults.Fault late = holdMessagesTo(a, stripe);
    new Owner(b).lock(handover).set(1).unlock(handover).finish();
    next.lock(handover).unlock(handover).lock(own).finish();

    if (use == Use.READ_IN_A_CALL) {
      next.run(() -> next.strand.readView().enterCall());
      next.read(next.strand, (stripe == 0 ? two : one).lock(), version -> {});
    }
    if (use != Use.BLIND_WRITE) {
      next.readCounter().run(() -> next.strand.readView().leave(false));
    }
    next.set(2).unlock(own);
    aWhile();
    late.heal();
    next.finish();

    assertThat(next.seen).isEqualTo(use == Use.BLIND_WRITE ? 0 : 1);
    assertThat(next.failures).isEmpty();
    assertThat(new Owner(join("c")).readCounter().finish().seen).isEqualTo(2);
  }

  private final class Owner extends TillWorker {
    final List<HeapException> failures = new ArrayList<>();
    int seen;

    private final SimulatedNode home;
    private final Handle counter;

    Owner(SimulatedNode node) {
      super(sim, node, sim.tills);
      home = node;
      counter = node.handle(sim.layout.racedList);
    }

    Owner lock(long lock) {
      steps.add(() -> core.acquire(strand, home.handle(lock), Mode.WRITE));
      return this;
    }

    Owner unlock(long lock) {
      steps.add(() -> core.release(strand, home.handle(lock)));
      return this;
    }

    Owner readCounter() {
      read(strand, counter.id(), version -> seen = version.get(0) instanceof Integer n ? n : 0);
      return this;
    }

    Owner set(int value) {
      steps.add(() -> core.set(strand, counter, 0, value));
      return this;
    }

    Owner finish() {
      sim.await("a program", steps::isEmpty);
      return this;
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      failures.add(failure);
    }
  }
}
