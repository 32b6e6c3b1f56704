package io.oneheap.node.host;

import io.oneheap.node.object.Ticks;
import io.oneheap.protocol.message.ToStripeCodec;
import io.oneheap.protocol.net.Connection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells the servers that this node is alive while its core is in one long call, as for a batch of
 * millions of objects. Otherwise they would expire it before the batch left. A frozen process sends
 * none, and nor does one whose call seems never to end.
 */
final class BusyPings {
  private static final long TICKS_BETWEEN = 250_000_000 / Ticks.NANOS;
  private static final long MAX_TICKS = 30_000_000_000L / Ticks.NANOS;

  private final Set<Connection> servers = ConcurrentHashMap.newKeySet();

  /** Only the clock's thread uses this. */
  private long missedTicks;

  /** Takes a connection whose greeting is ahead of any ping. */
  void add(Connection server) {
    servers.add(server);
  }

  void remove(Connection server) {
    servers.remove(server);
  }

  void ticked() {
    missedTicks = 0;
  }

  /** Returns whether to {@link #send}. */
  boolean missedTick() {
    return ++missedTicks % TICKS_BETWEEN == 0 && missedTicks <= MAX_TICKS;
  }

  void send() {
    for (Connection server : servers) {
      ToStripeCodec out = new ToStripeCodec(server);
      out.ping();
      out.flush();
    }
  }
}
