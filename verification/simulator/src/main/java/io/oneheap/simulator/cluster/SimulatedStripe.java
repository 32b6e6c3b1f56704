package io.oneheap.simulator.cluster;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.Topology;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.world.FakeProcess;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Three servers. Those of stripe 0 are s0 to s2, those of stripe 1 are s10 to s12, and so on. */
public final class SimulatedStripe {
  private static final int SERVERS = 3;

  public final int index;
  public final List<SimulatedServer> servers;

  /** What a server that starts from now on is told. */
  public long capacityBytes = Setup.ROOMY;

  /** How often one of its servers has died before another that had died was in step again. */
  long jointCrashes;

  /** Its servers' file. That lists no later spare, and no move in another stripe. */
  Topology file;

  SimulatedStripe(SimulatedCluster cluster, int index) {
    this.index = index;
    int listed = Math.max(cluster.topology.count(), index + 1);
    this.file =
        new Topology(IntStream.range(0, listed).mapToObj(SimulatedStripe::addresses).toList());
    this.servers =
        IntStream.range(0, SERVERS).mapToObj(i -> new SimulatedServer(cluster, this, i)).toList();
  }

  static List<Address> addresses(int stripe) {
    return IntStream.range(0, SERVERS)
        .mapToObj(i -> new Address("s" + (10 * stripe + i), 7800))
        .toList();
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

  /** Makes a spare of a stripe that was removed, with a new id and no data. */
  public void createAnew(long random) {
    for (SimulatedServer server : servers) {
      server.die(FakeProcess.Death.POWER_LOSS);
      server.disk.files().wipe();
      server.create(StripeId.added(random, index));
      server.backUp(); // The last one is of the removed stripe.
      server.start();
    }
  }

  /** Restarts the servers, with a store that may grow by so much. */
  public void restartWithRoom(long spareBytes) {
    capacityBytes = Math.max(1, active().status().contents().storeBytes() + spareBytes);
    servers.forEach(server -> server.die(FakeProcess.Death.KILL));
    servers.forEach(SimulatedServer::start);
  }

  void checkServersWereThere(String thread) {
    int gone = 0;
    for (SimulatedServer server : servers) {
      gone += server.stoppedNanos() > ServerSettings.LEASE_NANOS ? 1 : 0;
    }
    Promise.NO_STALE_SERVICE.check(
        gone < 2, "%s was served a lease after two servers of %s went", thread, this);
  }

  @Override
  public String toString() {
    return "stripe " + index;
  }
}
