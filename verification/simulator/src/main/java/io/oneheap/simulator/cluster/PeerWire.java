package io.oneheap.simulator.cluster;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.message.CycleMessages;
import io.oneheap.protocol.message.ToPeerCodec;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Network;

/** A tap on a connection to another stripe. It shows what is sent to the trace and to faults. */
final class PeerWire implements Connection, Connection.Listener {
  private final SimulatedCluster cluster;
  private final SimulatedServer server;
  private final Listener listener;
  private final Connection socket;
  private final String name;
  private boolean greeted;

  private PeerWire(
      SimulatedCluster cluster,
      SimulatedServer server,
      Network network,
      Address to,
      Listener listener) {
    this.cluster = cluster;
    this.server = server;
    this.listener = listener;
    this.name = server + "-" + to.host();
    this.socket = network.dial(to, this);
  }

  static Network tap(SimulatedCluster cluster, SimulatedServer server, Network network) {
    return (to, listener) ->
        server.stripe.servers.contains(cluster.serverAt(to.host()))
            ? network.dial(to, listener)
            : new PeerWire(cluster, server, network, to, listener);
  }

  @Override
  public void send(byte[] frame) {
    if (greeted && !ToPeerCodec.isHello(new Input(frame))) {
      for (Wire.Message message : cluster.decoder.toPeer(frame)) {
        cluster.trace.note(name, message.kind(), message.arguments().toArray());
        if (message.arguments().contains(CycleMessages.Step.WAIT)) {
          cluster.trace.add("verdicts prepared", 1);
        }
        cluster.cues.reach(message.kind(), server.host());
      }
    }
    greeted = true;
    socket.send(frame);
  }

  @Override
  public long queuedBytes() {
    return socket.queuedBytes();
  }

  @Override
  public void close() {
    socket.close();
  }

  @Override
  public void opened(Connection connection) {
    listener.opened(this);
  }

  @Override
  public void received(Connection connection, byte[] frame) {
    listener.received(this, frame);
  }

  @Override
  public void closed(Connection connection) {
    listener.closed(this);
  }
}
