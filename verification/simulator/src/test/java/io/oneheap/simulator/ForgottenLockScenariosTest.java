package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.workload.TillWorker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The promise {@code counted}. A thread of {@code a} reads a counter under one lock, and later adds
 * one to what it read, under an inner lock too. In between, {@code b} adds one under a third lock.
 * So the later update must be refused, whatever the servers have done meanwhile.
 */
class ForgottenLockScenariosTest extends Story {
  private static final long OUTER = Ids.named(1L << 40);
  private static final long INNER = Ids.named(2L << 40);
  private static final long RIVALS = Ids.named(3L << 40);
  private static final long OTHER = Ids.named(4L << 40);

  @Test
  void theUpdateIsRefusedAfterAFailover() {
    isRefusedAfter(
        () -> {
          fillASnapshot();
          failOver();
        });
  }

  @Test
  void theUpdateIsRefusedAfterARollingRestart() {
    isRefusedAfter(this::restartAll);
  }

  @Test
  void anUpdateUnderTheRightLockIsSavedAfterARollingRestart() {
    Adder slow = new Adder(a).lock(OUTER).readCounter().finish();
    new Adder(b).lock(INNER).readCounter().addOne().unlock(INNER).finish();
    restartAll();

    slow.lock(INNER).readCounter().addOne().unlock(INNER).unlock(OUTER).finish();

    assertThat(slow.failures).isEmpty();
  }

  /** The first change must not excuse the second. */
  @Test
  void theUpdateIsRefusedHoweverOldTheChange_andOneUnderTheRightLockIsSaved() {
    Adder slow = new Adder(a).lock(OUTER).readCounter().finish();
    Adder slower = new Adder(a).lock(OTHER).readCounter().finish();
    new Adder(b).lock(INNER).readCounter().addOne().unlock(INNER).finish();
    new Adder(b).lock(RIVALS).readCounter().addOne().unlock(RIVALS).finish();
    sim.world.runFor(SECOND);
    fillTheHistory();
    slow.lock(INNER).addOne().unlock(INNER).unlock(OUTER).finish();
    assertThat(slow.failures).isNotEmpty().allMatch(BatchRefusedException.class::isInstance);
    restartAll();
    slower.lock(INNER).addOne().unlock(INNER).unlock(OTHER).finish();
    assertThat(slower.failures).isNotEmpty().allMatch(BatchRefusedException.class::isInstance);

    Adder right = new Adder(a).lock(OUTER).readCounter().finish();
    new Adder(b).lock(INNER).readCounter().addOne().unlock(INNER).finish();
    fillTheHistory();
    right.lock(INNER).readCounter().addOne().unlock(INNER).unlock(OUTER).finish();
    assertThat(right.failures).isEmpty();
    assertThat(new Adder(join("c")).readCounter().finish().seen).isEqualTo(4);
  }

  /** A batch takes room there for each of its locks. */
  private void fillTheHistory() {
    Adder busy = new Adder(b);
    long[] locks = LongStream.range(10, 2010).map(i -> Ids.named(i << 40)).toArray();
    Arrays.stream(locks).forEach(busy::lock);
    Handle other = b.handle(one.lock());
    for (int i = 0; i < 900; i++) {
      busy.lock(RIVALS);
      busy.steps.add(() -> b.core.set(busy.strand, other, sim.layout.racedSlot, "R100000"));
      busy.unlock(RIVALS);
    }
    Arrays.stream(locks).forEach(busy::unlock);
    assertThat(busy.finish().failures).isEmpty();
  }

  private void restartAll() {
    fillASnapshot();
    for (SimulatedServer server : sim.servers) {
      sim.faults.kill(server).heal();
      sim.awaitAllInStep();
      sim.world.runFor(SECOND);
    }
  }

  private void isRefusedAfter(Runnable meanwhile) {
    Adder slow = new Adder(a).lock(OUTER).readCounter().finish();
    Adder rival = new Adder(b).lock(RIVALS).readCounter().addOne().unlock(RIVALS).finish();
    assertThat(rival.failures).isEmpty();
    meanwhile.run();

    slow.lock(INNER).addOne().unlock(INNER).unlock(OUTER).finish();

    assertThat(new Adder(join("c")).readCounter().finish().seen)
        .as("the counter, of which %d updates returned", slow.failures.isEmpty() ? 2 : 1)
        .isEqualTo(slow.failures.isEmpty() ? 2 : 1);
    assertThat(slow.failures).allMatch(BatchRefusedException.class::isInstance);
  }

  /** Other work goes on, until each server has written a snapshot. */
  private void fillASnapshot() {
    for (int i = 0; i < 4; i++) {
      succeeds(b.thread().lock(one.lock()).pad(one.detail(), 20_000 + i).unlock(one.lock()));
    }
    sim.world.runFor(SECOND);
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
      LongStream.of(OUTER, OTHER)
          .filter(lock -> strand.holds(home.handle(lock)))
          .forEach(this::unlock);
    }
  }
}
