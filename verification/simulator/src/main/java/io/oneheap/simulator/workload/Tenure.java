package io.oneheap.simulator.workload;

import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.world.World;

/**
 * Numbers the stretches throughout which the stripe must keep what a node holds. One ends only if
 * the node expires, and has no lease again within the grace.
 */
final class Tenure {
  static final long WATCH_NANOS = 10 * World.MILLISECOND;

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final long safeNanos;
  private int number;
  private int incarnation;
  private long leasedAtNanos;
  private long beganNanos;

  Tenure(SimulatedCluster cluster, SimulatedNode node) {
    this.cluster = cluster;
    this.node = node;
    this.safeNanos = cluster.setup.garbage().graceNanos() * 9 / 10; // Clocks drift.
  }

  /** Must be asked every {@link #WATCH_NANOS}, since it watches the lease. */
  int number() {
    long nowNanos = cluster.world.nowNanos();
    if (incarnation != node.incarnation() && nowNanos - leasedAtNanos >= safeNanos) {
      number++;
      beganNanos = nowNanos;
      incarnation = node.incarnation();
    }
    if (node.hasLease()) {
      if (incarnation != node.incarnation()) {
        cluster.trace.note(node, "node rejoins within the grace");
      }
      incarnation = node.incarnation();
      leasedAtNanos = nowNanos;
    }
    return number;
  }

  /** Returns whether the stripe has sent the node an object in the present tenure. */
  boolean hasReceived(long id) {
    return node.hasReceived(id, beganNanos);
  }
}
