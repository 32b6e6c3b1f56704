package io.oneheap.simulator;

import io.oneheap.protocol.net.Address;
import io.oneheap.simulator.world.FakeNetwork;
import io.oneheap.simulator.world.FakeProcess;
import io.oneheap.simulator.world.World;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Three servers, any number of nodes, and the checker that watches them all. */
final class Simulation {
  static final List<Address> ADDRESSES =
      List.of(new Address("s0", 7800), new Address("s1", 7800), new Address("s2", 7800));

  /** How long anything may take once nothing is wrong: several leases. */
  static final long PATIENCE_NANOS = 15 * World.SECOND;

  private static final long POLL_NANOS = 5 * World.MILLISECOND;

  final Setup setup;
  final World world;
  final Trace trace;
  final FakeNetwork network;
  final History history;
  final Layout layout;
  final Excuses excuses;
  final Faults faults;
  final Garden garden = new Garden(this);
  final Tills tills = new Tills(this);
  final Races races = new Races(this);
  final Claims claims = new Claims();
  final Cues cues = new Cues();
  final Wire.Decoder decoder = new Wire.Decoder();
  final List<SimulatedServer> servers = new ArrayList<>();
  final List<SimulatedNode> nodes = new ArrayList<>();

  /** What a server that starts from now on is told. */
  long capacityBytes = Setup.ROOMY;

  /** Starts the servers, and has a node create the layout's objects and leave. */
  Simulation(World world, Setup setup, @Nullable Consumer<String> lines) {
    this.world = world;
    this.setup = setup;
    trace = new Trace(world, lines);
    ServerLog.sendTo(trace);
    network = new FakeNetwork(world);
    history = new History(world);
    layout = new Layout(history.origin, setup.groups(), setup.buckets());
    excuses = new Excuses(this);
    faults = new Faults(this);
    world.afterEachEvent(claims::checkOusted);
    for (int i = 0; i < ADDRESSES.size(); i++) {
      servers.add(new SimulatedServer(this, i));
    }
    servers.forEach(SimulatedServer::start);
    SimulatedNode founder = node("founder");
    finish(founder.thread().createObjects());
    dismiss(founder);
    if (storeMayFill()) {
      capacityBytes = active().status().contents().storeBytes() + setup.spareBytes();
      servers.forEach(server -> server.die(FakeProcess.Death.KILL));
      servers.forEach(SimulatedServer::start);
    }
    awaitAllInStep();
  }

  static boolean isServer(String host) {
    return ADDRESSES.stream().anyMatch(address -> address.host().equals(host));
  }

  SimulatedNode node(String host) {
    return node(host, SimulatedNode.ROOMY_CACHE_BYTES);
  }

  SimulatedNode node(String host, long cacheBytes) {
    SimulatedNode node = new SimulatedNode(this, host, cacheBytes);
    nodes.removeIf(other -> !other.isAlive());
    nodes.add(node);
    return node;
  }

  /** Returns the live server that believes itself active in the highest view, or else any. */
  SimulatedServer active() {
    return servers.stream()
        .filter(server -> server.isAlive() && server.status().isActive())
        .max(Comparator.comparingLong(server -> server.status().view()))
        .orElse(servers.get(0));
  }

  List<SimulatedServer> mirrors() {
    SimulatedServer active = active();
    return servers.stream().filter(server -> server != active).toList();
  }

  boolean storeMayFill() {
    return setup.spareBytes() < Setup.ROOMY;
  }

  /** Runs until the condition holds, looking after every event. */
  void await(String what, BooleanSupplier condition) {
    Promise.PROGRESS.check(
        world.runUntil(condition, PATIENCE_NANOS), "waited in vain for %s", what);
  }

  /** Runs until a condition holds that is too costly to look at after every event. */
  void poll(String what, BooleanSupplier condition) {
    for (long waited = 0; !condition.getAsBoolean(); waited += POLL_NANOS) {
      Promise.PROGRESS.check(waited < PATIENCE_NANOS, "waited in vain for %s", what);
      world.runFor(POLL_NANOS);
    }
  }

  void finish(SimulatedThread... threads) {
    for (SimulatedThread thread : threads) {
      await(thread.toString(), thread::isIdle);
    }
  }

  void awaitAllInStep() {
    poll("the servers", () -> servers.stream().allMatch(SimulatedServer::isInStep));
  }

  /** Has a node leave, as at a clean shutdown. */
  void dismiss(SimulatedNode node) {
    node.leave();
    await(node + " to leave", node.core::isStopped);
    node.die(FakeProcess.Death.KILL);
  }

  /** Checks that a version was no more than a lease out of date at some time. */
  void checkFresh(Cell.Version version, String thread, long atNanos) {
    Promise.NO_STALE_SERVICE.check(
        version.next == null
            || atNanos - version.next.batch.savedByNanos <= ServerSettings.LEASE_NANOS,
        "%s read %s more than a lease after it was replaced",
        thread,
        version);
    if (!layout.isNew(version.cell)) { // An object that was never shared needs no server.
      checkServersWereThere(thread);
    }
  }

  void checkServersWereThere(String thread) {
    int gone = 0;
    for (SimulatedServer server : servers) {
      gone += server.stoppedNanos() > ServerSettings.LEASE_NANOS ? 1 : 0;
    }
    Promise.NO_STALE_SERVICE.check(
        gone < 2, "%s was served a lease after two servers went", thread);
  }
}
