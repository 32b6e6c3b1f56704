package io.oneheap.simulator.faults;

import io.oneheap.protocol.Partitions;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.cluster.SimulatedStripe;
import io.oneheap.simulator.world.World;
import java.util.List;

/** An operator who moves partitions at random. */
public final class Mover {
  private Mover() {}

  /** Gives one order, which may be refused or lost. */
  public static void moveAtRandom(SimulatedCluster cluster) {
    World world = cluster.world;
    List<SimulatedStripe> members = cluster.members();
    SimulatedStripe source = world.pick(members);
    SimulatedServer active = source.active();
    if (members.size() > 1 && active.isAlive() && active.status().isActive()) {
      Partitions owned = active.holdings().owned();
      long pattern = world.oneIn(4) ? -1 : world.random().nextLong();
      Partitions moved =
          Partitions.where(each -> owned.contains(each) && (pattern >>> each & 1) != 0);
      int target = (source.index + (int) world.between(1, members.size() - 1)) % members.size();
      long rate = world.pick(List.of(50_000L, 50_000_000L));
      SimulatedOperator.move(cluster, source, moved, target, rate);
    }
  }

  /** Orders all that a stripe which is to be removed owns moved to the first, if it is free to. */
  public static void drainLast(SimulatedCluster cluster) {
    SimulatedStripe last = cluster.stripes.get(cluster.list().count() - 1);
    SimulatedServer active = last.active();
    if (cluster.list().isShrinking()
        && active.isAlive()
        && active.status().isActive()
        && active.holdings().delay().isEmpty()) {
      Partitions owned = active.holdings().owned();
      if (!owned.isEmpty() && cluster.storeMayFill()) {
        SimulatedOperator.edit(cluster, "keeping a stripe", cluster.list().shrinking(false));
      } else if (!owned.isEmpty()) {
        SimulatedOperator.move(cluster, last, owned, 0, Integer.MAX_VALUE);
      }
    }
  }
}
