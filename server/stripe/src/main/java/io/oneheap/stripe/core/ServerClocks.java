package io.oneheap.stripe.core;

import io.oneheap.protocol.message.ActiveClock;
import java.util.concurrent.TimeUnit;

/** Reads the clocks that an active shows to nodes. */
final class ServerClocks {
  /** A peer's date is as old as its last ping, so a small difference proves nothing. */
  private static final long TOLERANCE_MILLIS = 5000;

  private final Host host;
  private final long startedMillis;
  private final long startedNanos;

  ServerClocks(Host host) {
    this.host = host;
    this.startedMillis = host.calendar().millis();
    this.startedNanos = host.clockNanos().getAsLong();
  }

  /** Two peers that agree outvote this server's date. */
  ActiveClock read(long[] peersWallMillis) {
    long wallMillis = host.calendar().millis();
    if (peersWallMillis.length == 2
        && agree(peersWallMillis[0], peersWallMillis[1])
        && !agree(wallMillis, peersWallMillis[0])
        && !agree(wallMillis, peersWallMillis[1])) {
      wallMillis = Math.max(peersWallMillis[0], peersWallMillis[1]);
    }
    long uptimeNanos = host.clockNanos().getAsLong() - startedNanos;
    return new ActiveClock(startedMillis, TimeUnit.NANOSECONDS.toMillis(uptimeNanos), wallMillis);
  }

  private static boolean agree(long one, long other) {
    return Math.abs(one - other) <= TOLERANCE_MILLIS;
  }
}
