package io.oneheap.replication.link;

import io.oneheap.replication.base.Timing;
import io.oneheap.replication.link.Message.Ping;
import io.oneheap.replication.link.Message.Pong;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Times one link's round trips, one at a time, and keeps what the peer has timed. */
public final class Pings {
  private static final long GAP_NANOS = 20_000_000;

  private final Timing timing;
  private final AverageDelay delay;
  private final QueueingDelay queueing;
  private Ping heard = new Ping(0, 0, 0, 0);
  private @Nullable Pong answer;
  private boolean awaited;
  private long sinceNanos;
  private long sentClockNanos;

  Pings(Timing timing) {
    this.timing = timing;
    this.delay = new AverageDelay(timing);
    this.queueing = new QueueingDelay(timing);
  }

  /** Returns whether to send a ping now. */
  public boolean tick() {
    delay.sample(awaited ? timing.since(sinceNanos) : 0);
    if (awaited || timing.since(sinceNanos) < GAP_NANOS) {
      return false;
    }
    awaited = true;
    sentClockNanos = timing.readClockNanos();
    sinceNanos = timing.nowNanos();
    return true;
  }

  void answered(Pong pong) {
    if (awaited) {
      queueing.roundTripTook(timing.readClockNanos() - sentClockNanos);
    }
    answer = pong;
    awaited = false;
    sinceNanos = timing.nowNanos();
  }

  public long delayNanos() {
    return delay.nanos();
  }

  public long congestionNanos() {
    return queueing.excessNanos();
  }

  void received(Ping ping) {
    heard = ping;
  }

  /** Returns the peer's latest answer. */
  public Optional<Pong> answer() {
    return Optional.ofNullable(answer);
  }

  /** Returns the peer's latest ping. */
  public Ping heard() {
    return heard;
  }
}
