package io.oneheap.simulator;

import io.oneheap.replication.disk.Disk;
import io.oneheap.simulator.cluster.Cues;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.cluster.SimulatedStripe;
import io.oneheap.simulator.cluster.Wire;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.faults.Mover;
import io.oneheap.simulator.faults.Resizer;
import io.oneheap.simulator.faults.SimulatedOperator;
import io.oneheap.simulator.world.FakeDirectory;
import io.oneheap.simulator.world.FakeProcess;
import io.oneheap.simulator.world.World;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Draws faults. Each seed uses only some kinds, so that rare combinations get runs to themselves,
 * and aims some of its faults at a delicate moment.
 */
final class RandomFaults {
  private static final List<String> NODE_CUES =
      List.of(
          ("batch saved refused grant recall giveBack claim acquire copy invalidate checkIn welcome"
                  + " expired leave report holds call serve answered decline lend lent patch subscribe"
                  + " offer serveShipped reply queued inherited inheritedSaved")
              .split(" ", -1));
  private static final List<String> PART_CUES =
      List.of(
          "part part prepared prepared outcome decided seen reach ask voted settled verdict"
              .split(" ", -1));
  private static final List<String> MOVE_CUES =
      List.of(
          "carry holdCalls holdBatches batchesEnded finish ready ended moved believes"
              .split(" ", -1));
  private static final List<String> DISK_CUES =
      Arrays.stream(Disk.Lane.values()).map(Disk.Lane::name).toList();

  /** A fault, given the node and the server that it should strike if it needs one. */
  private interface Blow {
    void strike(SimulatedNode node, SimulatedServer server);
  }

  private final Simulation simulation;
  private final World world;
  private final Faults faults;
  private final Resizer resizer;
  private final RandomWorkload workload;
  private final Runnable normalNetwork;
  private final List<Blow> blows = new ArrayList<>();
  private long meanGapNanos;
  private final long aimedOfFour;
  private final long rushNanos;
  private final Map<SimulatedStripe, SimulatedServer> lastDamaged = new HashMap<>();
  private boolean relented;
  private boolean stopped;
  private boolean evicted;

  RandomFaults(Simulation simulation, RandomWorkload workload, Runnable normalNetwork) {
    this.simulation = simulation;
    this.world = simulation.world;
    this.faults = simulation.faults;
    this.resizer = new Resizer(simulation, faults);
    this.workload = workload;
    this.normalNetwork = normalNetwork;
    meanGapNanos = world.pick(List.of(150, 400, 1000)) * World.MILLISECOND;
    aimedOfFour = world.between(0, 4);
    rushNanos = world.pick(List.of(5, 20, 60)) * World.MILLISECOND;
    simulation.servers.forEach(SimulatedServer::backUp);
    List<Blow> all =
        List.of(
            (node, server) -> healLater(faults.stop(server, drawDeath())),
            (node, server) -> healLater(faults.pause(server)),
            (node, server) -> cut(server, drawSome(server.stripe.servers)),
            (node, server) -> cut(server, drawSome(everyone())),
            (node, server) -> faults.reset(server, world.pick(simulation.servers)),
            (node, server) -> damage(server), // Listed twice, since it stands for three faults.
            (node, server) -> damage(server),
            (node, server) -> healLater(faults.fillDisk(server)),
            (node, server) -> healLater(faults.jamDisk(server)),
            (node, server) -> failOverRepeatedly(server.stripe, world.between(2, 4)),
            (node, server) -> stopTwoServers(server),
            (node, server) -> cutPower(world.oneIn(2) ? simulation.servers : server.stripe.servers),
            (node, server) -> cutPowerAtHandOff(),
            (node, server) -> killWithTheActive(node, server.stripe),
            (node, server) -> missFailover(node, server.stripe),
            (node, server) -> aim(Cues.INSIDE_A_LOCK, (in, any) -> missFailover(in, server.stripe)),
            (node, server) -> kill(node),
            (node, server) -> leave(node),
            (node, server) -> healLater(standStill(node)),
            (node, server) -> cut(node, world.oneIn(2) ? simulation.servers : List.of(server)),
            (node, server) -> outlastLease(node),
            (node, server) -> aim(Cues.INSIDE_A_LOCK, (holder, any) -> outlastLease(holder)),
            (node, server) -> faults.reset(node, server),
            (node, server) -> stall(node, server.stripe),
            (node, server) -> slowNetwork(),
            (node, server) ->
                SimulatedOperator.switchOver(simulation, server.stripe, (int) world.between(-1, 2)),
            (node, server) -> evict(node, server.stripe));
    List<Blow> acrossStripes =
        List.of(
            (node, server) -> healLater(cutStripes(server.stripe)),
            (node, server) -> healLater(faults.killStripe(server.stripe.index)),
            (node, server) -> cut(node, server.stripe.servers),
            (node, server) -> healWithin(5500, faults.cutOff(node, server.stripe.index)),
            (node, server) -> depose(server.stripe),
            (node, server) -> strand(node, server.stripe),
            (node, server) -> strand(node, server.stripe),
            (node, server) -> simulation.stripes.forEach(this::failOver));
    for (long kinds = world.between(1, 10); kinds > 0; kinds--) {
      blows.add(world.pick(hasStripes() && world.oneIn(3) ? acrossStripes : all));
    }
    plan();
    if (simulation.stripes.size() > simulation.topology.count()) {
      planResizing();
    }
  }

  /** Orders one move after another. Threads are busy as each ends, and some faults aim at that. */
  void addMoves() {
    meanGapNanos *= 3; // Or few moves would get as far as their end.
    planMoves();
  }

  private void planMoves() {
    later(
        world.between(0, 300 * World.MILLISECOND),
        () -> {
          if (!relented) {
            workload.rush(rushNanos);
            Mover.moveAtRandom(simulation);
            simulation.cues.atNext("holdCalls", host -> later(0, () -> workload.rush(rushNanos)));
            if (world.oneIn(6)) {
              aim(world.pick(MOVE_CUES), world.pick(blows));
            }
            planMoves();
          }
        });
  }

  private void planResizing() {
    later(
        world.between(0, World.SECOND),
        () -> {
          if (!relented) {
            workload.rush(rushNanos);
            resizer.changeAtRandom();
            if (world.oneIn(3)) {
              later(world.between(0, rushNanos), this::aimOrStrike);
            }
            planResizing();
          }
        });
  }

  /** Strikes no more, and lets the faults that there are run their course. */
  void relent() {
    relented = true;
    simulation.cues.clear();
  }

  void stop() {
    stopped = true;
    simulation.cues.clear();
    faults.healAll();
  }

  /** An eviction cannot be healed. It takes a lease, of time in which the stripe can save. */
  void outlastEvictions() {
    if (evicted) {
      simulation.awaitAllInStep();
      world.runFor(ServerSettings.LEASE_NANOS + World.SECOND);
    }
  }

  private void plan() {
    later(
        world.between(0, 2 * meanGapNanos),
        () -> {
          if (!relented) {
            workload.rush(rushNanos);
            later(world.between(0, rushNanos), this::aimOrStrike);
            plan();
          }
        });
  }

  private void aimOrStrike() {
    Blow blow = world.pick(blows);
    if (world.between(1, 4) > aimedOfFour) {
      strike(blow, "");
    } else if (hasStripes() && world.oneIn(2)) {
      aim(world.pick(PART_CUES), blow);
    } else if (world.oneIn(8)) {
      aim(Cues.INSIDE_A_LOCK, blow);
    } else {
      aim(world.pick(world.oneIn(5) ? DISK_CUES : NODE_CUES), blow);
    }
  }

  private void aim(String cue, Blow blow) {
    simulation.cues.atNext(
        cue,
        host -> {
          simulation.trace.note(host, "fault aimed", cue);
          // A core is in mid-call now. The blow comes next, before any frame gets anywhere.
          later(0, () -> strike(blow, host));
          SimulatedNode node = find(simulation.nodes, host);
          if (node != null && world.oneIn(2)) {
            stall(node, simulation.drawStripe());
          }
        });
  }

  private void strike(Blow blow, String host) {
    SimulatedNode node = find(simulation.nodes, host);
    SimulatedServer server = simulation.serverAt(host);
    if (server == null) {
      SimulatedStripe stripe = simulation.drawStripe();
      server = world.oneIn(3) ? world.pick(stripe.servers) : stripe.active();
    }
    workload.rush(2 * World.MILLISECOND);
    blow.strike(node != null ? node : world.pick(simulation.nodes), server);
  }

  private void cut(Object host, List<?> others) {
    long ways = world.between(0, 3);
    healLater(faults.cut(host, others, ways != 0, ways != 1));
  }

  private Faults.Fault cutStripes(SimulatedStripe stripe) {
    int count = simulation.stripes.size();
    int other = (stripe.index + (int) world.between(1, count - 1)) % count;
    long ways = world.between(0, 3);
    return faults.cutStripes(stripe.index, other, ways != 0, ways != 1);
  }

  /** Leaves an active with its nodes and the other stripes, while its mirrors go on without it. */
  private void depose(SimulatedStripe stripe) {
    SimulatedServer active = stripe.active();
    healLater(faults.cut(active, stripe.mirrors(), true, true));
    for (SimulatedNode node : simulation.nodes) {
      if (world.oneIn(3)) { // This one will not hear of the new view.
        healLater(faults.cut(node, stripe.mirrors(), true, true));
      }
    }
  }

  /** Kills a node of which one stripe has heard less than the rest. They must settle its parts. */
  private void strand(SimulatedNode node, SimulatedStripe stripe) {
    if (node.lastWire(stripe.index) != null) {
      healWithin(10, faults.stall(node, stripe.index, true, false));
    }
    later(world.between(0, 4 * World.MILLISECOND), () -> kill(node));
    if (world.oneIn(3)) {
      healLater(cutStripes(stripe));
    }
    if (world.oneIn(3)) {
      later(world.between(0, 4 * World.SECOND), () -> failOver(simulation.drawStripe()));
    }
  }

  private void failOver(SimulatedStripe stripe) {
    healLater(faults.stop(stripe.active(), drawDeath()));
  }

  private boolean hasStripes() {
    return simulation.stripes.size() > 1;
  }

  private void stall(SimulatedNode node, SimulatedStripe stripe) {
    Wire wire = node.lastWire(stripe.index);
    if (wire != null) {
      long ways = world.between(0, 3);
      healLater(faults.stall(node, stripe.index, ways != 0, ways != 1));
      if (!world.oneIn(3)) {
        Runnable end = world.oneIn(2) ? wire::lose : wire::breakAtNode;
        later(world.between(0, 3 * World.MILLISECOND), end);
      }
    }
  }

  /** Keeps a node away for about a lease, so that its return races with its expiry. */
  private void outlastLease(SimulatedNode node) {
    healWithin(5500, world.oneIn(2) ? standStill(node) : faults.cutOff(node));
  }

  private Faults.Fault standStill(SimulatedNode node) {
    return world.oneIn(2) ? faults.pause(node) : faults.suspend(node);
  }

  private void evict(SimulatedNode node, SimulatedStripe stripe) {
    evicted = true;
    SimulatedOperator.evict(simulation, stripe, node);
  }

  private void slowNetwork() {
    healLater(
        faults.slowNetwork(world.pick(List.of(5, 50, 400)) * World.MILLISECOND, normalNetwork));
  }

  /** Saved changes survive one bad disk in a stripe, so the last must have caught up first. */
  private void damage(SimulatedServer server) {
    SimulatedServer damaged = lastDamaged.get(server.stripe);
    if (damaged != null && damaged != server && !damaged.isInStep()) {
      return;
    }
    lastDamaged.put(server.stripe, server);
    FakeDirectory backup = server.lastBackup();
    if (world.oneIn(2)) {
      server.backUp();
    }
    healLater(
        switch ((int) world.between(0, 2)) {
          case 0 -> faults.damage(server, "emptied", FakeDirectory::wipe);
          case 1 -> faults.damage(server, "rolled back", files -> files.rollBackTo(backup));
          default -> faults.damage(server, "corrupted", FakeDirectory::corrupt);
        });
  }

  /** Kills each new active as the first node checks in with it, or is welcomed. */
  private void failOverRepeatedly(SimulatedStripe stripe, long times) {
    simulation.trace.note("", "fault: failovers back to back", times);
    Faults.Fault fault = faults.stop(stripe.active(), drawDeath());
    later(world.between(0, 50 * World.MILLISECOND), fault::heal);
    if (times > 1) {
      simulation.cues.atNext(
          world.oneIn(2) ? "checkIn" : "welcome",
          host ->
              later(
                  world.between(0, World.MILLISECOND),
                  () -> failOverRepeatedly(stripe, times - 1)));
    }
  }

  private void stopTwoServers(SimulatedServer first) {
    simulation.trace.note("", "fault: two servers gone");
    List<SimulatedServer> servers = first.stripe.servers;
    int other = (first.index + (int) world.between(1, 2)) % servers.size();
    for (SimulatedServer server : List.of(first, servers.get(other))) {
      Faults.Fault fault = faults.stop(server, drawDeath());
      later(world.between(3 * World.SECOND, 7 * World.SECOND), fault::heal);
    }
  }

  private void cutPower(List<SimulatedServer> servers) {
    simulation.trace.note("", "fault: all servers lose power");
    for (SimulatedServer server : servers) {
      healLater(faults.stop(server, FakeProcess.Death.POWER_LOSS));
    }
  }

  /** Strikes while a node acts on a batch that the disks may lack. */
  private void cutPowerAtHandOff() {
    aim(
        "passEarly",
        (node, any) -> {
          List<Faults.Fault> jams = simulation.servers.stream().map(faults::jamDisk).toList();
          later(
              world.between(0, 30 * World.MILLISECOND),
              () -> {
                cutPower(simulation.servers);
                jams.forEach(Faults.Fault::heal);
              });
        });
  }

  private void killWithTheActive(SimulatedNode node, SimulatedStripe stripe) {
    simulation.trace.note(node, "fault: node dies with the active");
    failOver(stripe);
    kill(node);
  }

  /** Keeps a node and its grants from the next active, while the others go on. */
  private void missFailover(SimulatedNode node, SimulatedStripe stripe) {
    simulation.trace.note(node, "fault: node misses a failover");
    healWithin(
        3000, world.oneIn(2) ? standStill(node) : faults.cut(node, stripe.mirrors(), true, true));
    switch ((int) world.between(0, 3)) {
      case 0 -> healLater(faults.cut(stripe.active(), stripe.mirrors(), true, true));
      case 1 -> SimulatedOperator.switchOver(simulation, stripe, -1);
      default -> failOverRepeatedly(stripe, world.between(1, 2));
    }
    later(world.between(0, World.SECOND), () -> workload.rush(rushNanos));
  }

  private void kill(SimulatedNode node) {
    if (node.isAlive()) {
      faults.kill(node, drawDeath());
      workload.startNode(node.host());
    }
  }

  /** As {@code Node.close} does, it gives the stripe a bounded time to answer. */
  private void leave(SimulatedNode node) {
    node.leave();
    node.after(
        world.pick(List.of(2L, 50L, 2000L)) * World.MILLISECOND,
        () -> {
          node.core.stop();
          node.after(5 * World.MILLISECOND, () -> world.after(0, () -> kill(node)));
        });
  }

  private void healLater(Faults.Fault fault) {
    healWithin(world.pick(List.of(10, 100, 1000, 1000, 4000, 7000)), fault);
  }

  private void healWithin(long longestMillis, Faults.Fault fault) {
    later(
        world.between(longestMillis / 2, longestMillis) * World.MILLISECOND,
        () -> {
          fault.heal();
          workload.rush(rushNanos);
        });
  }

  private void later(long delayNanos, Runnable action) {
    world.after(
        delayNanos,
        () -> {
          if (!stopped) {
            action.run();
          }
        });
  }

  private FakeProcess.Death drawDeath() {
    return world.oneIn(2) ? FakeProcess.Death.KILL : FakeProcess.Death.POWER_LOSS;
  }

  private List<Object> everyone() {
    return Stream.<Object>concat(simulation.servers.stream(), simulation.nodes.stream()).toList();
  }

  private List<?> drawSome(List<?> hosts) {
    return world.oneIn(2) ? hosts : hosts.stream().filter(host -> world.oneIn(2)).toList();
  }

  private static <T> @Nullable T find(List<T> hosts, String name) {
    return hosts.stream().filter(host -> host.toString().equals(name)).findFirst().orElse(null);
  }
}
