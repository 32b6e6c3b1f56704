package io.oneheap.stripe.core;

import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Network;
import io.oneheap.replication.Replica;
import io.oneheap.stripe.metrics.Counters;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stands between the replica and a connection to another server, and counts the bytes. */
final class PeerLink implements Connection, Connection.Listener {
  private final Counters counters;
  private @Nullable Connection connection;
  private @Nullable Listener listener;

  private PeerLink(Counters counters) {
    this.counters = counters;
  }

  static Network counting(Network network, Counters counters) {
    return (address, listener) -> {
      PeerLink link = new PeerLink(counters);
      link.listener = listener;
      link.connection = network.dial(address, link);
      return link;
    };
  }

  static PeerLink accept(Connection connection, Replica replica, Counters counters) {
    PeerLink link = new PeerLink(counters);
    link.connection = connection;
    link.listener = replica.accept(link);
    return link;
  }

  @Override
  public void send(byte[] frame) {
    counters.peerBytesSent += FRAME_HEADER_BYTES + frame.length;
    Objects.requireNonNull(connection).send(frame);
  }

  @Override
  public void sendAll(List<byte[]> frames) {
    frames.forEach(frame -> counters.peerBytesSent += FRAME_HEADER_BYTES + frame.length);
    Objects.requireNonNull(connection).sendAll(frames);
  }

  @Override
  public long queuedBytes() {
    return Objects.requireNonNull(connection).queuedBytes();
  }

  @Override
  public void close() {
    Objects.requireNonNull(connection).close();
  }

  @Override
  public void opened(Connection opened) {
    Objects.requireNonNull(listener).opened(this);
  }

  @Override
  public void received(Connection from, byte[] frame) {
    counters.peerBytesReceived += FRAME_HEADER_BYTES + frame.length;
    Objects.requireNonNull(listener).received(this, frame);
  }

  @Override
  public void closed(Connection closed) {
    Objects.requireNonNull(listener).closed(this);
  }
}
