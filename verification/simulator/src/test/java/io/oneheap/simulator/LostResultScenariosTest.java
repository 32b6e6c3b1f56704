package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.SECOND;

import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import org.junit.jupiter.api.Test;

/**
 * A thread takes a lock behind its node's batches, and their results are lost with a connection.
 */
class LostResultScenariosTest extends StripesStory {
  @Test
  void aMomentThatHasOneOfThoseBatchesDoesNotGetItsSpliceAgain() {
    succeeds(append());
    Faults.Fault results = holdMessagesTo(a, 1);
    SimulatedThread first = append();
    aWhile();
    Faults.Fault batches = holdMessagesFrom(a, 1);
    SimulatedThread second = append();
    aWhile();
    runAhead(one);
    succeeds(a.thread().readLocked(one.list())); // The next moment is later than the first batch.

    SimulatedThread reader = a.thread().lock(two.lock());
    reader.call(() -> reader.read(one.detail()).sleep(SECOND).read(two.list()));
    reader.unlock(two.lock());
    aWhile();
    succeeds(b.thread().increment(one.detail())); // So the reader's moment cannot move on.
    reconnect(a, 1);
    results.heal();
    batches.heal();

    succeeds(first, second, reader);
  }

  @Test
  void norDoesItIfTheNodeHasExpiredThereAndTheLockIsOnAnotherStripe() {
    succeeds(append());
    succeeds(a.thread().readLocked(one.list()));
    Faults.Fault results = holdMessagesTo(a, 1);
    SimulatedThread last = append();
    aWhile();
    Faults.Fault cut = sim.faults.cutOff(a, 1);
    runAhead(one);
    succeeds(a.thread().readLocked(one.list())); // The next moment is later than that batch.
    a.thread().lock(two.lock()).lock(one.lock()).unlock(one.lock()).unlock(two.lock());
    aWhile();

    SimulatedThread reader = a.thread().lock(one.lock());
    reader.call(() -> reader.read(two.neighbour()).sleep(6 * SECOND).read(two.list()));
    reader.unlock(one.lock());
    aWhile();
    // This waits for the expiry. After it, the reader needs the list as of its moment.
    succeeds(b.thread().increment(two.neighbour()).increment(two.list()));
    a.lastWire(1).lose();
    results.heal();
    cut.heal();

    succeeds(last, reader);
  }

  private SimulatedThread append() {
    return a.thread().lock(two.lock()).splice(two.list(), 0, 0, 1).unlock(two.lock());
  }
}
