package io.oneheap.replication.link;

import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.net.Connection;
import io.oneheap.replication.link.Message.Whereabouts;

/**
 * A connection that only tells a peer where this server is. A peer that has missed its move would
 * otherwise dial the old address for good, and may need this very server to learn the new one.
 */
record Knock(Whereabouts own) implements Connection.Listener {
  @Override
  public void opened(Connection connection) {
    connection.send(Greeting.SERVER.frame());
    connection.send(MessageCodec.encode(own));
  }

  @Override
  public void received(Connection connection, byte[] frame) {}

  @Override
  public void closed(Connection connection) {}
}
