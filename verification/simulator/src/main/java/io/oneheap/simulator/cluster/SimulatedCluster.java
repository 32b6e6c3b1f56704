package io.oneheap.simulator.cluster;

import io.oneheap.protocol.net.Address;
import io.oneheap.simulator.model.BatchHistory;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.trace.ServerLog;
import io.oneheap.simulator.trace.Trace;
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
public class SimulatedCluster {
  public static final List<Address> ADDRESSES =
      List.of(new Address("s0", 7800), new Address("s1", 7800), new Address("s2", 7800));

  /** How long anything may take once nothing is wrong: several leases. */
  public static final long PATIENCE_NANOS = 15 * World.SECOND;

  private static final long POLL_NANOS = 5 * World.MILLISECOND;

  public final Setup setup;
  public final World world;
  public final Trace trace;
  public final FakeNetwork network;
  public final BatchHistory history;
  public final HeapLayout layout;
  public final Excuses excuses;
  final Claims claims = new Claims();
  public final Cues cues = new Cues();
  final Wire.Decoder decoder = new Wire.Decoder();
  public final List<SimulatedServer> servers = new ArrayList<>();
  public final List<SimulatedNode> nodes = new ArrayList<>();

  /** What a server that starts from now on is told. */
  public long capacityBytes = Setup.ROOMY;

  /** Starts the servers, and has a node create the layout's objects and leave. */
  public SimulatedCluster(World world, Setup setup, @Nullable Consumer<String> lines) {
    this.world = world;
    this.setup = setup;
    trace = new Trace(world, lines);
    ServerLog.sendTo(trace);
    network = new FakeNetwork(world);
    history = new BatchHistory(world);
    layout = new HeapLayout(history.origin, setup.groups(), setup.buckets());
    excuses = new Excuses(this);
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

  public static boolean isServer(String host) {
    return ADDRESSES.stream().anyMatch(address -> address.host().equals(host));
  }

  public SimulatedNode node(String host) {
    return node(host, SimulatedNode.ROOMY_CACHE_BYTES);
  }

  public SimulatedNode node(String host, long cacheBytes) {
    SimulatedNode node = new SimulatedNode(this, host, cacheBytes);
    nodes.removeIf(other -> !other.isAlive());
    nodes.add(node);
    return node;
  }

  /** Returns the live server that believes itself active in the highest view, or else any. */
  public SimulatedServer active() {
    return servers.stream()
        .filter(server -> server.isAlive() && server.status().isActive())
        .max(Comparator.comparingLong(server -> server.status().view()))
        .orElse(servers.get(0));
  }

  public List<SimulatedServer> mirrors() {
    SimulatedServer active = active();
    return servers.stream().filter(server -> server != active).toList();
  }

  public boolean storeMayFill() {
    return setup.spareBytes() < Setup.ROOMY;
  }

  /** Runs until the condition holds, looking after every event. */
  public void await(String what, BooleanSupplier condition) {
    Promise.PROGRESS.check(
        world.runUntil(condition, PATIENCE_NANOS), "waited in vain for %s", what);
  }

  /** Runs until a condition holds that is too costly to look at after every event. */
  public void poll(String what, BooleanSupplier condition) {
    for (long waited = 0; !condition.getAsBoolean(); waited += POLL_NANOS) {
      Promise.PROGRESS.check(waited < PATIENCE_NANOS, "waited in vain for %s", what);
      world.runFor(POLL_NANOS);
    }
  }

  public void finish(SimulatedThread... threads) {
    for (SimulatedThread thread : threads) {
      await(thread.toString(), thread::isIdle);
    }
  }

  public void awaitAllInStep() {
    poll("the servers", () -> servers.stream().allMatch(SimulatedServer::isInStep));
  }

  /** Has a node leave, as at a clean shutdown. */
  public void dismiss(SimulatedNode node) {
    node.leave();
    await(node + " to leave", node.core::isStopped);
    node.die(FakeProcess.Death.KILL);
  }

  /** Checks that a version was no more than a lease out of date at some time. */
  void checkFresh(LockedCell.Version version, String thread, long atNanos) {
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
