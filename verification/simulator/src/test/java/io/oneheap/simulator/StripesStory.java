package io.oneheap.simulator;

import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedStripe;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.world.FakeProcess;
import java.util.ArrayList;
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
    begin(plainSetup().withSpareBytes(0));
    stripe(1 - full).restartWithRoom(Setup.ROOMY);
    sim.awaitAllInStep();
    sim.await("the leases", () -> a.hasLease() && b.hasLease());
    aWhile();
  }

  /** Returns a thread that holds lock one, and has written on both stripes. */
  SimulatedThread writerOfBoth(SimulatedNode node) {
    return ran(node.thread().lock(one.lock()).write(one.field()).write(one.neighbour()));
  }

  /** Saves such a writer's batch, and keeps the outcome from one stripe until the result heals. */
  Runnable commitUndecidedOn(int stripe, SimulatedThread writer) {
    return commitUndecidedOn(stripe, writer, one);
  }

  Runnable commitUndecidedOn(int stripe, SimulatedThread writer, HeapLayout.Group locked) {
    List<Faults.Fault> faults = new ArrayList<>(List.of(cutStripesApart()));
    SimulatedNode node = writer.node;
    sim.cues.atNext("prepared", node, stripe, () -> faults.add(holdMessagesFrom(node, stripe)));
    succeeds(writer.unlock(locked.lock()));
    aWhile();
    return () -> faults.forEach(Faults.Fault::heal);
  }

  void bothHave(int count) {
    heapHas(one.field(), count);
    heapHas(one.neighbour(), count);
  }

  /** Puts a stripe's stamps well ahead of the other's, by writes to a list. */
  void runAhead(HeapLayout.Group group) {
    SimulatedThread writer = join("busy").thread();
    for (int i = 0; i < 20; i++) {
      writer.increment(group.list());
    }
    succeeds(writer);
    sim.dismiss(writer.node);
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

  HeapLayout.Group three() {
    return sim.layout.groups.get(2);
  }

  void raiseFloorOf(SimulatedNode node) {
    SimulatedThread writer = node.thread();
    for (int i = 0; i < 5; i++) {
      writer.increment(three().field());
    }
    succeeds(writer);
  }

  /** A node asks for a cover when a read under the lock has to wait. */
  void coverOn(SimulatedNode node) {
    var holder = ran(node.thread().lock(two.lock()));
    raiseFloorOf(node);
    succeeds(holder.write(two.field()).unlock(two.lock()).increment(three().field()));
    aWhile();
  }

  /** Kills a node, with all that is held on its connections. */
  void die(SimulatedNode node) {
    sim.faults.kill(node, FakeProcess.Death.POWER_LOSS);
    sim.stripes.forEach(stripe -> node.lastWire(stripe.index).lose());
  }
}
