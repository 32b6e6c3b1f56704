package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.workload.TillWorker;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node {@code b} has expired on stripe 2, so it asks every stripe which of its objects are gone. On
 * stripe 1 it may ask an active that does not know that it was replaced.
 */
class DeposedDenialScenariosTest extends StripesStory {
  private static final long ENTRY = Ids.bucket(400L << 40);
  private static final long OBJECT = Ids.of(Ids.WELL_KNOWN_SERIALS, 1);

  @Override
  Setup plainSetup() {
    return Setup.PLAIN.withStripes(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeMayStoreALiveObjectWhicheverActiveItAsked(boolean asksTheReplacedOne) {
    Faults.Fault away = sim.faults.cutOff(b, 2);
    sim.world.runFor(4 * SECOND);
    Faults.Fault astray = depose(1);
    new Putter(a).put(a.core.create(OBJECT, 1, Slots.of(0)));
    Putter taker = new Putter(b);
    List<Slots> held = new ArrayList<>();
    b.collector.addRoot(held);
    taker.read(taker.strand, ENTRY, held::add);
    aWhile();

    (asksTheReplacedOne ? away : astray).heal();
    sim.world.runFor(300 * MILLISECOND);
    (asksTheReplacedOne ? astray : away).heal();
    sim.world.runFor(20 * SECOND);
    assertThat(stripe(1).active().store().stamp(OBJECT)).as("the object's stamp").isPositive();
    taker.put((Handle) held.get(0).get(BucketLayout.VALUE));

    assertThat(taker.failures).as("failures of a release that stores a live object").isEmpty();
    held.clear();
    new Putter(a).put(null);
  }

  private Faults.Fault depose(int stripe) {
    SimulatedServer old = stripe(stripe).active();
    List<SimulatedServer> mirrors = stripe(stripe).mirrors();
    Faults.Fault astray = sim.faults.cut(b, mirrors, true, true);
    Faults.Fault frozen = sim.faults.pause(old);
    sim.faults.cut(old, mirrors, true, true);
    until("welcome", a, stripe);
    frozen.heal();
    return astray;
  }

  private final class Putter extends TillWorker {
    final List<HeapException> failures = new ArrayList<>();
    private final SimulatedNode home;

    Putter(SimulatedNode node) {
      super(sim, node, sim.tills);
      home = node;
    }

    void put(@Nullable Handle value) {
      Handle entry = home.handle(ENTRY);
      steps.add(() -> core.acquire(strand, entry, Mode.WRITE));
      steps.add(() -> core.set(strand, entry, BucketLayout.OWNER, home.handle(HeapLayout.ROOT)));
      steps.add(() -> core.set(strand, entry, BucketLayout.VALUE, value));
      steps.add(() -> core.release(strand, entry));
      sim.await("a put", steps::isEmpty);
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      failures.add(failure);
    }
  }
}
