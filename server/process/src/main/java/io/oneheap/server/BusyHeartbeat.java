package io.oneheap.server;

import io.oneheap.protocol.net.Connection;
import io.oneheap.replication.Replica;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Tells the other servers that this one is alive while its core is in one long pass, as for a batch
 * of a million objects. They have the same batch to apply, so a new view would gain nothing. A
 * frozen process sends none, and nor does one whose pass seems never to end.
 */
final class BusyHeartbeat implements AutoCloseable {
  private static final long BEAT_MILLIS = 100;
  private static final int MAX_BEATS = 100;

  private final Set<Connection> peers = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(work -> new Thread(work, "oneheap-heartbeat"));
  private volatile boolean passEnded;
  private int beats;

  @SuppressWarnings("FutureReturnValueIgnored")
  BusyHeartbeat() {
    timer.scheduleWithFixedDelay(this::beat, BEAT_MILLIS, BEAT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Takes a connection to another server, once its greeting has passed. */
  void add(Connection peer) {
    peers.add(peer);
  }

  void remove(Connection connection) {
    peers.remove(connection);
  }

  void passEnded() {
    passEnded = true;
  }

  private void beat() {
    if (passEnded) {
      passEnded = false;
      beats = 0;
    } else if (beats < MAX_BEATS) {
      beats++;
      peers.forEach(peer -> peer.send(Replica.busyFrame()));
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
