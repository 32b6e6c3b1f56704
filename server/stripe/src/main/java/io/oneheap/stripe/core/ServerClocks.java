package io.oneheap.stripe.core;

import io.oneheap.protocol.message.ActiveClock;
import java.util.OptionalLong;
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

  ActiveClock read(long[] peersWallMillis) {
    long wallMillis = host.calendar().millis();
    boolean peersAgree =
        peersWallMillis.length == 2
            && Math.abs(peersWallMillis[0] - peersWallMillis[1]) <= TOLERANCE_MILLIS;
    return new ActiveClock(
        startedMillis,
        TimeUnit.NANOSECONDS.toMillis(host.clockNanos().getAsLong() - startedNanos),
        wallMillis,
        peersAgree ? OptionalLong.of(peersWallMillis[0] - wallMillis) : OptionalLong.empty());
  }
}
