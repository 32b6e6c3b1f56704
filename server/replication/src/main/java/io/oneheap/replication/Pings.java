package io.oneheap.replication;

import io.oneheap.replication.Message.Ping;

/** Times one link's round trips, one at a time, and keeps what the peer has timed. */
final class Pings {
  private static final long GAP_NANOS = 20_000_000;

  private final Timing timing;
  private final Delay delay;
  private Ping heard = new Ping(0, 0, 0);
  private boolean awaited;
  private long sinceNanos;

  Pings(Timing timing) {
    this.timing = timing;
    this.delay = new Delay(timing);
  }

  /** Returns whether to send a ping now. */
  boolean tick() {
    delay.sample(awaited ? timing.since(sinceNanos) : 0);
    if (awaited || timing.since(sinceNanos) < GAP_NANOS) {
      return false;
    }
    awaited = true;
    sinceNanos = timing.nowNanos();
    return true;
  }

  void answered() {
    awaited = false;
    sinceNanos = timing.nowNanos();
  }

  long delayNanos() {
    return delay.nanos();
  }

  void received(Ping ping) {
    heard = ping;
  }

  /** Returns the peer's latest ping. */
  Ping heard() {
    return heard;
  }
}
