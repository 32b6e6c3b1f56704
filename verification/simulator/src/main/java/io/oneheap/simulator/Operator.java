package io.oneheap.simulator;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.operator.Request;
import io.oneheap.simulator.world.FakeProcess;

/** Gives the active one order over the network, and notes whether it was accepted. */
final class Operator implements Connection.Listener {
  private final Simulation simulation;
  private final String what;
  private final Request<?> order;

  private Operator(Simulation simulation, String what, Request<?> order) {
    this.simulation = simulation;
    this.what = what;
    this.order = order;
  }

  /** Orders a switchover to a server, or to any for -1. */
  static void switchOver(Simulation simulation, int successor) {
    new Operator(simulation, "switchover", Request.switchOver(successor)).dial();
  }

  /** The order is the cause of the node's expiry, and of whatever its threads then get. */
  static void evict(Simulation simulation, SimulatedNode node) {
    simulation.excuses.excuseExpiry(node);
    new Operator(simulation, "eviction", Request.evict(node.host())).dial();
  }

  private void dial() {
    FakeProcess process = new FakeProcess(simulation.world, "operator", 0);
    simulation.network.of(process).dial(Simulation.ADDRESSES.get(simulation.active().index), this);
  }

  @Override
  public void opened(Connection connection) {
    connection.send(Greeting.OPERATOR.frame());
    connection.send(order.frame());
  }

  @Override
  public void received(Connection connection, byte[] frame) {
    simulation.trace.note(
        "operator", what + (new Input(frame).readBoolean() ? " begins" : " refused"));
    connection.close();
  }

  @Override
  public void closed(Connection connection) {}
}
