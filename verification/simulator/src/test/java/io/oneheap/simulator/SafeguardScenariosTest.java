package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.LockedCell;
import org.junit.jupiter.api.Test;

/**
 * Races that the random runs do not reach. {@link SabotageTest} runs each without its safeguard.
 */
class SafeguardScenariosTest extends Story {
  @Test // L-patch
  void aPatchSkipsTheSpliceThatItsReceiverMadeSinceItAsked() {
    LockedCell list = two.list();
    succeeds(b.thread().read(list)); // From now the stripe keeps the list's changes.
    var writer = ran(a.thread().lock(two.lock()).write(list));

    // A request for the list's own monitor names a copy without the splice, and has to wait.
    Strand holder = b.core.newStrand(() -> {});
    b.execute(() -> b.core.request(b.handle(list.object), Mode.WRITE));
    aWhile();
    assertThat(b.core.tryAcquire(holder, b.handle(list.object), Mode.WRITE)).isTrue();
    a.execute(() -> a.core.request(a.handle(list.object), Mode.WRITE));
    aWhile();

    succeeds(writer.unlock(two.lock()));
    succeeds(b.thread().increment(list));
    long patches = sim.trace.count("patch");
    b.execute(() -> b.core.release(holder, b.handle(list.object)));
    aWhile();

    assertThat(sim.trace.count("patch")).isEqualTo(patches + 1);
    sees(a.thread().readLocked(list), list, 2);
  }

  @Test
  void aNodeThatWakesPastItsLeaseDoesNotRepeatALockFreeRead() {
    LockedCell flag = sim.layout.volatiles.get(0);
    sees(a.thread().readLocked(flag), flag, 0);
    aWhile();
    a.core.quietReads.tryReadLocked(
        a.core.newStrand(() -> {}), a.handle(flag.lock), a.handle(flag.object));
    assertThat(readWithNoLock(flag)).isNotNull();

    Faults.Fault pause = sim.faults.pause(a);
    sim.world.runFor(30 * SECOND);
    succeeds(b.thread().increment(flag));

    // An application's thread may run first after the pause, before the node's timer.
    assertThat(readWithNoLock(flag)).as("the version from before the pause").isNull();
    pause.heal();
  }

  private Slots readWithNoLock(LockedCell cell) {
    return a.core.quietReads.readIfQuiet(
        a.core.newStrand(() -> {}), cell.lock, a.handle(cell.object));
  }
}
