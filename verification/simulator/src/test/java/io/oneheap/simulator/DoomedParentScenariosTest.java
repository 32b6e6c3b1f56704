package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.workload.TillWorker;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A section reads half of an unsaved batch, and hands a task over. The batch is then refused. The
 * section's own read of the other half would throw, so the task's must not show it as it was.
 */
class DoomedParentScenariosTest extends Story {
  @Test
  void aTaskDoesNotReadPastARefusedBatchThatItsParentSaw() {
    beginWithAFullStore();
    SimulatedThread author = a.thread().lock(one.lock()).write(one.field()).write(one.detail());
    ran(grow(author, one));
    Runnable save = holdSaves();
    waits(author.unlock(one.lock()));
    Reader reader = new Reader();
    Handle lock = a.handle(one.lock());
    reader.steps.add(() -> a.core.acquire(reader.strand, lock, Mode.WRITE));
    reader.readAs(reader.strand, one.field());
    Strand task = handOver(a, reader.strand, reader.steps::wake);
    save.run();
    fails(author, BatchRefusedException.class);

    reader.readAs(task, one.detail());
    task.parents.links(List.of());
    reader.steps.add(() -> a.core.release(reader.strand, lock));
    sim.await("the release", reader.steps::isEmpty);

    assertThat(reader.markers.stream().distinct())
        .as("the batches that the section and its task saw in two cells of one batch")
        .hasSize(1);
  }

  private final class Reader extends TillWorker {
    final List<@Nullable Object> markers = new ArrayList<>();

    Reader() {
      super(sim, a, sim.tills);
    }

    void readAs(Strand who, LockedCell cell) {
      read(who, cell.object, version -> markers.add(version.get(cell.slot)));
      sim.await("a read", steps::isEmpty);
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      assertThat(failure).isInstanceOf(BatchRefusedException.class);
    }
  }
}
