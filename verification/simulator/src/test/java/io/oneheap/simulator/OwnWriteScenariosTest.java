package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;

import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import org.junit.jupiter.api.Test;

/** A thread of {@code b} writes on stripe 0, while its node is slow to hear from stripe 1. */
class OwnWriteScenariosTest extends StripesStory {
  private Faults.Fault late;

  @Test
  void anyThreadOfItsNodeThenSeesWhatCameBeforeThatBatch() {
    SimulatedThread writer = cacheAndStopHearing();
    succeeds(a.thread().increment(two.detail()));
    sim.world.runFor(300 * MILLISECOND); // A renewal shows stripe 0 that stamp.
    succeeds(writer.increment(one.detail()));

    SimulatedThread told = waits(b.thread().read(two.detail()));
    late.heal();

    sees(told, two.detail(), 1);
  }

  @Test
  void itsNextMomentShowsThatBatch() {
    SimulatedThread writer = cacheAndStopHearing();
    succeeds(a.thread().increment(two.detail()));
    sim.world.runFor(300 * MILLISECOND);
    succeeds(writer.increment(one.detail()));

    waits(writer.call(() -> writer.read(two.detail()).read(one.detail())));
    late.heal();

    sees(writer, two.detail(), 1);
    sees(writer, one.detail(), 2);
  }

  @Test
  void aLockThatItGoesOnToReleaseBringsThatBatch() {
    SimulatedThread writer = ran(b.thread().lock(two.lock()).unlock(two.lock()));
    SimulatedThread reader = ran(a.thread().read(one.detail()));
    late = holdMessagesTo(a, 0);
    succeeds(writer.increment(one.detail()).lock(two.lock()).unlock(two.lock()));

    waits(reader.lock(two.lock()).unlock(two.lock()).read(one.detail()));
    late.heal();

    sees(reader, one.detail(), 1);
  }

  private SimulatedThread cacheAndStopHearing() {
    SimulatedThread writer = ran(b.thread().increment(one.detail()).read(two.detail()));
    sim.world.runFor(SECOND);
    late = holdMessagesTo(b, 1);
    return writer;
  }
}
