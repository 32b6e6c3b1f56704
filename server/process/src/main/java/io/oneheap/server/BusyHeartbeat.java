package io.oneheap.server;

import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.net.Connection;
import io.oneheap.replication.Replica;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Tells the other servers and the nodes that this one is alive while its core is too busy for its
 * timers: in one long pass, as for a batch of a million objects, or in a long poll, as when all
 * nodes check in at once. A new view or a new connection would only repeat that work. A frozen
 * process sends nothing, and nor does one whose pass seems never to end.
 */
final class BusyHeartbeat implements AutoCloseable {
  private static final long BEAT_MILLIS = 100;
  private static final int MAX_BEATS = 100;

  private final Set<Connection> peers = ConcurrentHashMap.newKeySet();
  private final Set<Connection> nodes = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(work -> new Thread(work, "oneheap-heartbeat"));
  private volatile boolean passEnded;
  private volatile boolean ticked;
  private int beats;

  @SuppressWarnings("FutureReturnValueIgnored")
  BusyHeartbeat() {
    timer.scheduleWithFixedDelay(this::beat, BEAT_MILLIS, BEAT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Takes a connection to another server, once its greeting has passed. */
  void add(Connection peer) {
    peers.add(peer);
  }

  /** Takes a connection from a node, once its greeting has passed. */
  void addNode(Connection node) {
    nodes.add(node);
  }

  void remove(Connection connection) {
    peers.remove(connection);
    nodes.remove(connection);
  }

  void passEnded() {
    passEnded = true;
  }

  void ticked() {
    ticked = true;
  }

  private void beat() {
    if (passEnded) {
      passEnded = false;
      beats = 0;
    }
    if (ticked) {
      ticked = false;
    } else if (beats < MAX_BEATS) {
      beats++;
      peers.forEach(peer -> peer.send(Replica.busyFrame()));
      nodes.forEach(BusyHeartbeat::pong);
    }
  }

  private static void pong(Connection node) {
    ToNodeCodec out = new ToNodeCodec(node);
    out.pong();
    out.flush();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
