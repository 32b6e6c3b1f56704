package io.oneheap.simulator.faults;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.operator.Request;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedStripe;
import io.oneheap.simulator.world.FakeProcess;

/** Gives the active one order over the network, and notes whether it was accepted. */
public final class SimulatedOperator implements Connection.Listener {
  private final SimulatedCluster cluster;
  private final String what;
  private final Request<?> order;

  private SimulatedOperator(SimulatedCluster cluster, String what, Request<?> order) {
    this.cluster = cluster;
    this.what = what;
    this.order = order;
  }

  public static void switchOver(SimulatedCluster cluster, int successor) {
    switchOver(cluster, cluster.stripes.get(0), successor);
  }

  /** Orders a switchover to one of a stripe's servers, or to any for -1. */
  public static void switchOver(SimulatedCluster cluster, SimulatedStripe stripe, int successor) {
    new SimulatedOperator(cluster, "switchover", Request.switchOver(successor)).dial(stripe);
  }

  public static void evict(SimulatedCluster cluster, SimulatedNode node) {
    cluster.stripes.forEach(stripe -> evict(cluster, stripe, node));
  }

  /** The order is the cause of the node's expiry, and of whatever its threads then get. */
  public static void evict(SimulatedCluster cluster, SimulatedStripe stripe, SimulatedNode node) {
    cluster.excuses.excuseExpiry(node, stripe);
    new SimulatedOperator(cluster, "eviction", Request.evict(node.host())).dial(stripe);
  }

  public static void edit(SimulatedCluster cluster, String what, StripeList next) {
    new SimulatedOperator(cluster, what, Request.editStripes(next)).dial(cluster.stripes.get(0));
  }

  public static void move(
      SimulatedCluster cluster,
      SimulatedStripe source,
      Partitions partitions,
      int target,
      long rate) {
    new SimulatedOperator(cluster, "move", Request.move(partitions, target, rate)).dial(source);
  }

  private void dial(SimulatedStripe stripe) {
    FakeProcess process = new FakeProcess(cluster.world, "operator", 0);
    cluster.network.of(process).dial(stripe.active().address, this);
  }

  @Override
  public void opened(Connection connection) {
    connection.send(Greeting.OPERATOR.frame());
    connection.send(order.frame());
  }

  @Override
  public void received(Connection connection, byte[] frame) {
    cluster.trace.note(
        "operator", what + (new Input(frame).readBoolean() ? " begins" : " refused"));
    connection.close();
  }

  @Override
  public void closed(Connection connection) {}
}
