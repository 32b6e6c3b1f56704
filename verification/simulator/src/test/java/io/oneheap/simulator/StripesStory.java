package io.oneheap.simulator;

import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedStripe;
import io.oneheap.simulator.faults.Faults;
import java.util.List;

/**
 * The stage for a scenario on two stripes. Group {@code one} lies on stripe 0 and {@code two} on
 * stripe 1, except that {@code one.neighbour()} is in the lock object of {@code two}, and the other
 * way round. So a section that writes a neighbour makes a batch over both stripes.
 */
abstract class StripesStory extends Story {
  static final Setup TWO_STRIPES = Setup.PLAIN.withGroups(2).withStripes(2);

  @Override
  Setup plainSetup() {
    return TWO_STRIPES;
  }

  SimulatedStripe stripe(int index) {
    return sim.stripes.get(index);
  }

  /** Begins anew, with one stripe that refuses to grow. */
  void beginWithAFullStripe(int full) {
    begin(TWO_STRIPES.withSpareBytes(0));
    stripe(1 - full).restartWithRoom(Setup.ROOMY);
    sim.awaitAllInStep();
    sim.await("the leases", () -> a.hasLease() && b.hasLease());
    aWhile();
  }

  /** Runs until such a message is about to pass between the node and the stripe. */
  void until(String cue, SimulatedNode node, int stripe) {
    boolean[] reached = {false};
    sim.cues.atNext(cue, node, stripe, () -> reached[0] = true);
    sim.await(cue + " between " + node + " and stripe " + stripe, () -> reached[0]);
  }

  /** From now the stripe's active logs, but nothing is saved until the result is run. */
  Runnable holdSaves(int stripe) {
    List<Faults.Fault> jams = stripe(stripe).mirrors().stream().map(sim.faults::jamDisk).toList();
    return () -> jams.forEach(Faults.Fault::heal);
  }

  void failOver(int index) {
    failOver(stripe(index));
  }

  Faults.Fault holdMessagesTo(SimulatedNode node, int stripe) {
    return sim.faults.stall(node, stripe, false, true);
  }

  Faults.Fault holdMessagesFrom(SimulatedNode node, int stripe) {
    return sim.faults.stall(node, stripe, true, false);
  }

  /** From now the two stripes cannot ask each other about a part. */
  Faults.Fault cutStripesApart() {
    return sim.faults.cutStripes(0, 1, true, true);
  }

  void reconnect(SimulatedNode node, int stripe) {
    node.lastWire(stripe).lose();
    until("welcome", node, stripe);
  }
}
