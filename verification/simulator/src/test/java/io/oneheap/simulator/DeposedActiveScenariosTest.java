package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.LockedCell;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node {@code b} still has its lease from an active that does not know that it was replaced. Node
 * {@code a} works on with the new one.
 */
class DeposedActiveScenariosTest extends StripesStory {
  private Faults.Fault astray;

  @Test
  void itGrantsNoLockOfAnObjectThatItsSuccessorCreated() {
    var maker = ran(a.thread().increment(two.field()).increment(one.field()));
    depose(1);
    LockedCell made = a.newObject(null, 1);
    succeeds(maker.lock(made.lock).lock(one.lock()).link(one.link(), made).unlock(one.lock()));
    var taker = ran(b.thread().read(one.link()));

    waits(taker.lock(made.lock));

    astray.heal();
    succeeds(maker.unlock(made.lock));
    succeeds(taker.unlock(made.lock));
  }

  @Test
  void itDeniesNoObjectThatItsSuccessorCreated() {
    var maker = ran(a.thread().increment(two.field()).increment(one.field()));
    depose(1);
    LockedCell made = a.newObject(null, 1);
    succeeds(maker.lock(one.lock()).link(one.link(), made).unlock(one.lock()));
    ran(b.thread().read(one.link()));

    var other = b.thread(); // Its floor does not cover the creation.
    waits(other.read(made));

    astray.heal();
    sees(other, made, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itOpensNoSnapshot(int stripes) {
    begin(Setup.PLAIN.withGroups(2).withStripes(stripes));
    var writer = ran(a.thread().increment(one.detail()));
    var reader = ran(b.thread().read(one.detail()));
    depose(0);
    succeeds(writer.increment(one.detail()));

    reader.snapshot(() -> reader.read(one.detail()));
    aWhile();
    astray.heal();

    sees(reader, one.detail(), 2);
  }

  private void depose(int stripe) {
    SimulatedServer old = stripe(stripe).active();
    List<SimulatedServer> mirrors = stripe(stripe).mirrors();
    astray = sim.faults.cut(b, mirrors, true, true);
    Faults.Fault frozen = sim.faults.pause(old);
    sim.faults.cut(old, mirrors, true, true);
    until("welcome", a, stripe);
    frozen.heal();
    assertThat(b.hasLease()).isTrue();
  }
}
