package io.oneheap.stripe.core;

import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Network;
import io.oneheap.stripe.pipeline.Pipeline;

/**
 * Drains before each event of a link to another stripe. What it hears may end a cycle or a move.
 */
record DrainingListener(Pipeline pipeline, Connection.Listener listener)
    implements Connection.Listener {
  static Network around(Network network, Pipeline pipeline) {
    return (address, listener) -> network.dial(address, new DrainingListener(pipeline, listener));
  }

  @Override
  public void opened(Connection connection) {
    pipeline.drainAndRead();
    listener.opened(connection);
  }

  @Override
  public void received(Connection connection, byte[] frame) {
    pipeline.drainAndRead();
    listener.received(connection, frame);
  }

  @Override
  public void closed(Connection connection) {
    pipeline.drainAndRead();
    listener.closed(connection);
  }
}
