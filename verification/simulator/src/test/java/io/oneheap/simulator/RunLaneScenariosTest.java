package io.oneheap.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapException;
import io.oneheap.node.engine.delegation.Run;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.workload.TillWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run's calls use its objects with no mutex, and see what the engine would show them. */
class RunLaneScenariosTest extends Story {
  private static final long HOT = Ids.of(1001, 0);
  private static final long OTHER = Ids.of(1002, 0);

  // The hot lock guards the first slot of its object, and the other lock the second of both.
  private static final int COUNT = 0;
  private static final int PRICE = 1;

  @Test
  void aLaterCallNeedsNoEngineAndCanStillBeUndone() {
    Actor worker = new Actor(b);
    Run run = runOfThreeCalls(worker);
    Handle hot = b.handle(HOT);

    assertThat(b.core.lanes.set(run.strand(), hot, COUNT, 2)).isTrue();
    assertThat(b.core.lanes.readSlot(run.strand(), hot, COUNT)).isEqualTo(2);
    run.undo();

    run.next();
    assertThat(worker.read(run, HOT).get(COUNT)).isEqualTo(1);
    worker.finish(run);
  }

  @Test
  void alsoOnceTheStripeHasSavedSomethingElse() {
    Actor worker = new Actor(b);
    Run run = runOfThreeCalls(worker);

    setPrices(a, OTHER);
    aWhile();

    assertThat(b.core.lanes.readSlot(run.strand(), b.handle(HOT), COUNT)).isEqualTo(1);
    worker.finish(run);
  }

  @Test
  void aCallThatHasSeenHalfOfABatchSeesTheOtherHalf() {
    Actor worker = new Actor(b);
    Run run = runOfThreeCalls(worker);
    setPrices(a, OTHER, HOT);

    seesBothPrices(worker, run);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoIfItsOwnNodeSavedThat(boolean readsMeanwhile) {
    Actor worker = new Actor(b);
    Run run = runOfThreeCalls(worker);
    Runnable save = holdSaves();
    setPrices(b, OTHER, HOT);
    aWhile();
    if (readsMeanwhile) {
      worker.gets(() -> b.core.read(run.strand(), b.handle(HOT)));
    }
    save.run();

    seesBothPrices(worker, run);
  }

  private void setPrices(SimulatedNode node, long... ids) {
    Actor rival = new Actor(node);
    rival.does(() -> node.core.acquire(rival.strand, node.handle(OTHER), Mode.WRITE));
    for (long id : ids) {
      rival.does(() -> node.core.set(rival.strand, node.handle(id), PRICE, 7));
    }
    rival.steps.add(() -> node.core.release(rival.strand, node.handle(OTHER)));
  }

  private void seesBothPrices(Actor worker, Run run) {
    aWhile();
    assertThat(worker.read(run, OTHER).get(PRICE)).isEqualTo(7);
    assertThat(worker.read(run, HOT).get(PRICE)).isEqualTo(7);
    worker.finish(run);
  }

  /** Returns the run in its second call. The first has set the count to 1. */
  private Run runOfThreeCalls(Actor worker) {
    Handle hot = b.core.create(HOT, 2, Slots.of(0, 0, b.core.create(OTHER, 2, Slots.of(0, 0))));
    worker.does(() -> b.core.acquire(worker.strand, hot, Mode.WRITE));
    worker.does(() -> b.core.set(worker.strand, hot, COUNT, 0));
    worker.does(() -> b.core.release(worker.strand, hot));
    worker.gets(() -> b.core.call(worker.strand, hot, new Object[] {"warms the lock"}));
    for (int i = 0; i < 3; i++) {
      Actor caller = new Actor(a);
      caller.await(
          () -> a.core.call(caller.strand, a.handle(HOT), new Object[] {"add"}),
          caller::lockIfDeclined);
    }
    aWhile();
    Run run = worker.gets(() -> b.core.nextRun(worker.strand, null));
    run.next();
    worker.does(() -> b.core.set(run.strand(), hot, COUNT, 1));
    run.answer(0);
    requireNonNull(run.next());
    return run;
  }

  /** A thread that the story takes through one step at a time. */
  private final class Actor extends TillWorker {
    Actor(SimulatedNode node) {
      super(sim, node, sim.tills);
    }

    void does(BooleanSupplier step) {
      steps.add(step);
      sim.await("a step", steps::isEmpty);
    }

    <T> T gets(Supplier<@Nullable T> call) {
      List<T> results = new ArrayList<>();
      await(call, results::add);
      sim.await("a result", steps::isEmpty);
      return results.get(0);
    }

    Slots read(Run run, long id) {
      return gets(() -> calls.read(run.strand(), b.handle(id)));
    }

    void finish(Run run) {
      do {
        run.answer(0);
      } while (run.next() != null);
      Run next = gets(() -> Optional.ofNullable(core.nextRun(strand, run))).orElse(null);
      if (next != null && next.next() != null) {
        finish(next);
      }
      aWhile();
    }

    void lockIfDeclined(@Nullable Object[] answer) {
      if (answer.length == 0) {
        steps.add(() -> core.acquire(strand, core.handle(HOT), Mode.WRITE));
        steps.add(() -> core.release(strand, core.handle(HOT)));
      }
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      throw failure;
    }
  }
}
