package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.workload.TillWorker;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A section takes a lock behind an unsaved batch, which is saved before its task begins. The
 * batch's own thread has not woken yet, so the node's floor is still below it.
 */
class LateTaskScenariosTest extends StripesStory {
  @Test
  void theTasksMomentHasThatBatchThoughItOpensOnAnotherStripe() {
    runAhead(two);
    succeeds(a.thread().increment(two.field()).increment(two.field()).read(one.detail()));
    Runnable save = holdSaves(1);
    SimulatedThread author = waits(a.thread().increment(two.field()));
    author.drive(() -> SECOND, () -> {}); // It wakes late.
    Reader section = new Reader();
    Handle lock = a.handle(two.lock());
    section.steps.add(() -> a.core.acquire(section.strand, lock, Mode.WRITE));
    Object shown = section.readAs(section.strand, two.field());
    save.run();
    sim.await("the save", () -> section.strand.dependencies.newestUnsettled() == null);

    Strand task = handOver(a, section.strand, section.steps::wake);
    boolean[] inCall = Objects.requireNonNull(task.readView().enterCall());
    section.readAs(task, one.detail());
    succeeds(b.thread().increment(one.detail())); // So the task's moment cannot move on.
    aWhile();
    Object seen = section.readAs(task, two.field());

    inCall[0] = false;
    task.parents.links(List.of());
    section.steps.add(() -> a.core.release(section.strand, lock));
    section.finish();
    succeeds(author);
    assertThat(seen).isEqualTo(shown);
  }

  private final class Reader extends TillWorker {
    private @Nullable Object last;

    Reader() {
      super(sim, a, sim.tills);
    }

    @Nullable Object readAs(Strand who, LockedCell cell) {
      read(who, cell.object, version -> last = version.get(cell.slot));
      finish();
      return last;
    }

    void finish() {
      sim.await("a step", steps::isEmpty);
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      throw failure;
    }
  }
}
