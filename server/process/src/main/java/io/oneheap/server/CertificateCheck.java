package io.oneheap.server;

import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Party;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;

/** Keeps from the core every frame of a caller whose certificate does not allow its greeting. */
final class CertificateCheck implements Connection.Listener {
  private final Connection.Listener inner;
  private final BiConsumer<String, String> onRefusal;
  private final Set<Connection> ungreeted = new HashSet<>();

  /** {@code onRefusal} hears who was refused, and why. */
  CertificateCheck(Connection.Listener inner, BiConsumer<String, String> onRefusal) {
    this.inner = inner;
    this.onRefusal = onRefusal;
  }

  @Override
  public void opened(Connection connection) {
    if (connection.certified() != null) {
      ungreeted.add(connection);
    }
    inner.opened(connection);
  }

  /** A connection that is closed from within this call delivers no further frame. */
  @Override
  public void received(Connection connection, byte[] frame) {
    Party party = connection.certified();
    if (party != null && ungreeted.remove(connection) && !admits(connection, party, frame)) {
      connection.close();
    } else {
      inner.received(connection, frame);
    }
  }

  @Override
  public boolean mayReadLargeFrame(Connection connection, long bytes, long arrivedBytes) {
    return inner.mayReadLargeFrame(connection, bytes, arrivedBytes);
  }

  @Override
  public boolean hasRoomForLargeFrame(Connection connection) {
    return inner.hasRoomForLargeFrame(connection);
  }

  @Override
  public void closed(Connection connection) {
    ungreeted.remove(connection);
    inner.closed(connection);
  }

  private boolean admits(Connection connection, Party party, byte[] frame) {
    String refusal;
    try {
      Greeting claim = Greeting.read(frame).kind();
      if (claim.isOpenTo(party)) {
        return true;
      }
      refusal = "the " + party.label() + "'s certificate does not allow a link as " + claim;
    } catch (MalformedException e) {
      refusal = String.valueOf(e.getMessage());
    }
    onRefusal.accept("a certified caller", refusal);
    ToNodeCodec reply = new ToNodeCodec(connection);
    reply.rejected("The server refused the connection: " + refusal);
    reply.flush();
    return false;
  }
}
