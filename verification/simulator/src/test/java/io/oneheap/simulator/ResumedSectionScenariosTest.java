package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.LockedCell;
import org.junit.jupiter.api.Test;

/**
 * The promise {@code recent}, for a thread that holds lock {@code one} and reads, outside any call,
 * a cell that this lock does not guard. The thread runs before its node's first tick after a pause.
 * Its node keeps the lock's lease and loses the cell's, so the read must wait for that.
 */
class ResumedSectionScenariosTest extends StripesStory {
  @Test
  void aSectionWhoseReleaseReturnsHasReadNothingOlderThanALease() {
    LockedCell cell = two.detail();
    SimulatedThread reader = ran(a.thread().lock(one.lock()).read(cell).read(cell));
    sim.faults.cutOff(a, 1);
    succeeds(b.thread().increment(cell));
    sim.world.runFor(2200 * MILLISECOND);
    Faults.Fault paused = sim.faults.pause(a);
    reader.read(cell);
    sim.world.runFor(2 * SECOND);

    paused.heal();
    aWhile();
    sim.faults.healAll();

    succeeds(reader.unlock(one.lock()));
    assertThat(reader.saw(cell)).as("a cell that was changed over 4 s before").isOne();
  }
}
