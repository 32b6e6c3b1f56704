package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.PartlySavedException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Parent;
import io.oneheap.node.section.Parents;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.workload.TillWorker;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block's task fails in an outage, and then the block does. May the program repeat it? */
class TaskInDoubtScenariosTest extends Story {
  private static final long ORDER = Ids.named(1L << 40);
  private static final long ACCOUNT = Ids.named(2L << 40);

  @Override
  Setup plainSetup() {
    return Setup.PLAIN.withTimeLimit(2 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyIfTheTaskHasSentNothing(boolean sends) {
    Part block = new Part().lock(ORDER).finish();
    Part task = new Part();
    Parent parent = new Parent(block.strand, () -> {});
    block.strand.asParent = parent;
    task.strand.parents.links(List.of(new Parents.Link(parent)));
    task.lock(ACCOUNT).write().finish();

    Faults.Fault outage = sim.faults.cutOff(a, 0);
    if (!sends) {
      sim.await("the lease to lapse", () -> !a.hasLease());
    }
    task.unlock(ACCOUNT).finish();
    block.unlock(ORDER).finish();
    outage.heal();

    assertThat(task.failures)
        .hasExactlyElementsOfTypes(
            sends ? OutcomeUnknownException.class : HeapUnavailableException.class);
    assertThat(block.failures)
        .hasExactlyElementsOfTypes(
            sends ? PartlySavedException.class : HeapUnavailableException.class);
  }

  private final class Part extends TillWorker {
    final List<HeapException> failures = new ArrayList<>();

    Part() {
      super(sim, a, sim.tills);
    }

    Part lock(long lock) {
      steps.add(() -> core.acquire(strand, a.handle(lock), Mode.WRITE));
      return this;
    }

    Part unlock(long lock) {
      steps.add(() -> tryToRelease(lock));
      return this;
    }

    /** The steps would hand on only the cause of a {@link PartlySavedException}. */
    private boolean tryToRelease(long lock) {
      try {
        return core.release(strand, a.handle(lock));
      } catch (HeapException e) {
        return failures.add(e);
      }
    }

    Part write() {
      Handle counter = a.handle(sim.layout.racedList);
      steps.add(() -> core.set(strand, counter, 0, 1));
      return this;
    }

    Part finish() {
      sim.await("a program", steps::isEmpty);
      return this;
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      failures.add(failure);
    }
  }
}
