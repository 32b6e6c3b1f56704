package io.oneheap.node.engine.link;

import org.jspecify.annotations.Nullable;

/** What the active's clock read when it last said so, and when the node heard that. */
public final class StripeTime {
  private static final long UNKNOWN = -1;

  /** A reading of one connection's clock. */
  public record Reading(long connection, long micros) {}

  private long connection;
  private long micros = UNKNOWN;

  /** The node's times are {@link Memberships#nowMicros}. */
  private long heardAt;

  /** Begins a connection, whose active may have another clock. */
  void forget() {
    connection++;
    micros = UNKNOWN;
  }

  public void heard(long activesMicros, long now) {
    micros = activesMicros;
    heardAt = now;
  }

  /** Returns the last reading, which is later than the request whose answer it came with. */
  public Reading last() {
    return new Reading(connection, micros);
  }

  /** Returns the most that the present active's clock can have read at an earlier reading. */
  public long latestAt(@Nullable Reading reading) {
    return reading != null && reading.connection == connection ? reading.micros : Long.MAX_VALUE;
  }

  /** Returns the least that the active's clock can have read at a time of the node's. */
  public long earliestAt(long time) {
    long later = time - heardAt;
    long drift = Math.abs(later) / (Lease.DRIFT_SHARE - 1);
    return micros == UNKNOWN ? 0 : Math.max(0, micros + later - drift - 1);
  }
}
