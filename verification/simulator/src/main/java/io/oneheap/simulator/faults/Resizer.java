package io.oneheap.simulator.faults;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.cluster.SimulatedStripe;
import io.oneheap.simulator.world.World;

/** An operator who adds the spare stripes, removes them again, and gives a server a new address. */
public final class Resizer {
  private static final long LOOK_NANOS = 20 * World.MILLISECOND;

  private final SimulatedCluster cluster;
  private final Faults faults;
  private boolean hasMovedServer;

  public Resizer(SimulatedCluster cluster, Faults faults) {
    this.cluster = cluster;
    this.faults = faults;
  }

  /** Gives one order, which may be refused or lost. */
  public void changeAtRandom() {
    World world = cluster.world;
    StripeList list = cluster.list();
    if (list.isShrinking() && world.oneIn(4)) {
      SimulatedOperator.edit(cluster, "keeping a stripe", list.shrinking(false));
    } else if (!hasMovedServer && world.oneIn(6)) {
      move(world.pick(world.pick(cluster.members()).servers));
    } else if (list.count() > cluster.topology.count() && world.oneIn(2)) {
      remove();
    } else if (list.count() < cluster.stripes.size()) {
      add();
    }
  }

  /** Orders the next spare added. One that was removed before is only made ready for that. */
  public void add() {
    StripeList list = cluster.list();
    SimulatedStripe spare = cluster.stripes.get(list.count());
    ServerStatus status = spare.active().status();
    if (spare.active().isInStep() && status.isActive() && status.awaitsAdding()) {
      SimulatedOperator.edit(
          cluster, "adding a stripe", list.adding(status.heap(), status.servers()));
    } else if (status.isRemoved() && faults.areAllHealed()) {
      spare.createAnew(cluster.world.random().nextLong());
    }
  }

  public void remove() {
    SimulatedOperator.edit(cluster, "removing a stripe", cluster.list().shrinking(true));
  }

  /** Orders a new port for a server, and restarts it there if that is ever saved. */
  public void move(SimulatedServer server) {
    hasMovedServer = true;
    Address to = new Address(server.host(), server.address.port() + 1);
    SimulatedOperator.edit(cluster, "moving a server", cluster.list().moving(server.address, to));
    restartOnceListed(server, to);
  }

  private void restartOnceListed(SimulatedServer server, Address to) {
    StripeList list = cluster.list(); // The stripe may have been removed since.
    boolean isSaved = list.topology().all().contains(to) || list.former().contains(to);
    if (isSaved) {
      server.moveTo(to);
      faults.kill(server).heal();
    } else {
      cluster.world.after(LOOK_NANOS, () -> restartOnceListed(server, to));
    }
  }
}
