package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.LeaseExpiredException;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.stripe.settings.GarbageSettings;
import org.junit.jupiter.api.Test;

/** Each stripe fails, and ends a node's lease, by itself. */
class StripeFailureScenariosTest extends StripesStory {
  @Test
  void aStripeThatIsDownStallsOnlyTheThreadsThatNeedIt() {
    Faults.Fault down = sim.faults.killStripe(1);
    sim.world.runFor(4 * SECOND);
    var stalled = waits(a.thread().increment(two.field()));

    succeeds(a.thread().increment(one.field()));
    sees(b.thread().readLocked(one.field()), one.field(), 1);
    down.heal();
    succeeds(stalled);
  }

  @Test
  void aWriteToAnObjectUnderAStrandedPartHoldsUpNoOtherThreadOfItsNode() {
    begin(TWO_STRIPES.withGroups(4));
    HeapLayout.Group three = sim.layout.groups.get(2); // Its lock has the neighbour of two.
    var blocked = ran(a.thread().lock(three.lock()).write(three.field()));
    var stranded = ran(b.thread().lock(two.lock()).write(two.neighbour()));
    Faults.Fault down = sim.faults.killStripe(1);
    waits(stranded.unlock(two.lock()));
    aWhile();
    waits(blocked.unlock(three.lock()));

    succeeds(a.thread().increment(one.field()));
    down.heal();
    succeeds(blocked, stranded);
  }

  @Test
  void anExpiryOnOneStripeSparesASectionOnAnother() {
    var holder = ran(a.thread().lock(one.lock()).write(one.field()));
    Faults.Fault cut = sim.faults.cutOff(a, 1);
    sim.world.runFor(4 * SECOND);
    cut.heal();
    sim.await("a to rejoin", () -> a.incarnation(1) == 1 && a.hasLease());

    succeeds(holder.unlock(one.lock()));
    assertThat(a.incarnation(0)).isZero();
    heapHas(one.field(), 1);
  }

  @Test
  void garbageIsCollectedAgainAfterANewActiveIsPolledBeforeItCanAnswer() {
    begin(TWO_STRIPES.withGarbage(new GarbageSettings(32, MILLISECOND, 0, 0, 0)));
    sim.network.setDelay(20 * MILLISECOND, 20 * MILLISECOND);
    failOver(1);
    sim.world.runFor(SECOND);

    until("verdict", sim.active());
  }

  @Test // L-rejoin
  void aNodeThatRejoinsOneStripeTrustsNoneOfItsCopiesFromThere() {
    var reader = ran(a.thread().readLocked(two.detail()));
    Faults.Fault cut = sim.faults.cutOff(a, 1);
    succeeds(b.thread().increment(two.detail()));
    cut.heal();
    sim.await("a to rejoin", () -> a.incarnation(1) == 1 && a.hasLease());

    sees(reader.read(two.detail()), two.detail(), 1);
  }

  @Test
  void aSectionFailsIfAnInnerReadLockExpiredWhileItWasHeld() {
    var reader = ran(a.thread().lock(one.lock()).lock(two.lock(), Mode.READ).read(two.field()));
    Faults.Fault cut = sim.faults.cutOff(a, 1);
    succeeds(b.thread().increment(two.field(), two.detail()));
    cut.heal();
    sim.await("a to rejoin", () -> a.incarnation(1) == 1 && a.hasLease());
    succeeds(a.thread().read(two.detail())); // Opens the lock-free path.

    reader.read(two.detail()).unlock(two.lock()).unlock(one.lock());

    fails(reader, LeaseExpiredException.class);
  }
}
