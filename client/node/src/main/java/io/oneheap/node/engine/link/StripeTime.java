package io.oneheap.node.engine.link;

import org.jspecify.annotations.Nullable;

/** Relates the active's clock to the node's, whose times are {@link Memberships#nowMicros}. */
public final class StripeTime {
  private static final long UNKNOWN = -1;

  /** A reading of one connection's clock, and when the node heard it. */
  public record Reading(long connection, long micros, long heardAt) {}

  private long connection;

  // The last reading, and when the node heard it.
  private long micros = UNKNOWN;
  private long heardAt;

  // The reading that says most about the present. It is an earlier one if the last came slowly.
  private long bestMicros = UNKNOWN;
  private long bestHeardAt;

  /** Until this time of the active's, exposed blocks may have run that no grant tells of. */
  private long lostUntil;

  /** Begins a connection, whose active may have another clock. */
  void forget() {
    connection++;
    micros = UNKNOWN;
    bestMicros = UNKNOWN;
    lostUntil = 0;
  }

  public void lostBlocksUntil(long activesMicros) {
    lostUntil = activesMicros;
  }

  /** Returns whether the active may lack a block that ended after this time of its own. */
  public boolean mayHaveLostBlocksAfter(long activesMicros) {
    return activesMicros <= lostUntil;
  }

  public void heard(long activesMicros, long now) {
    micros = activesMicros;
    heardAt = now;
    if (activesMicros >= earliest(bestMicros, now - bestHeardAt)) {
      bestMicros = activesMicros;
      bestHeardAt = now;
    }
  }

  /** Returns the last reading, which is later than the request whose answer it came with. */
  public Reading last() {
    return new Reading(connection, micros, heardAt);
  }

  /**
   * Returns the most that the present active's clock can have read, some time after the node sent
   * the request that this reading answered.
   */
  public long latestAt(@Nullable Reading reading, long sinceRequest) {
    return reading != null && reading.connection == connection
        ? reading.micros + sinceRequest + driftIn(sinceRequest)
        : Long.MAX_VALUE;
  }

  /** Returns the least that the active's clock can have read at a time of the node's. */
  public long earliestAt(long time) {
    return Math.max(earliest(micros, time - heardAt), earliest(bestMicros, time - bestHeardAt));
  }

  /** Does {@link #earliestAt(long)} by one reading, which is exact if it is near that time. */
  public long earliestAt(@Nullable Reading reading, long time) {
    return reading != null && reading.connection == connection
        ? earliest(reading.micros, time - reading.heardAt)
        : 0;
  }

  private static long earliest(long reading, long sinceHeard) {
    return reading == UNKNOWN ? 0 : Math.max(0, reading + sinceHeard - driftIn(sinceHeard));
  }

  /** Returns by how much two clocks can differ over a span of time. */
  public static long driftIn(long span) {
    return Math.abs(span) / (Lease.DRIFT_SHARE - 1) + 1;
  }
}
