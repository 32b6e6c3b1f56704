package io.oneheap.node.engine.link;

import io.oneheap.node.object.Ticks;
import io.oneheap.protocol.OutOfLine;
import java.util.function.LongSupplier;

/**
 * How long this node may rely on its grants and copies. It counts from when a renewal was
 * <i>sent</i>, less a margin for clock drift, so it lapses here before the stripe lets it expire.
 *
 * <p>The monotonic clock may stand still while the machine is suspended. So whatever the wall clock
 * gains on it counts as time that has passed. The wall clock can only shorten a lease.
 */
@OutOfLine(false)
public final class Lease {
  /** A stripe that is silent for this long is in an outage. A failover is shorter. */
  public static final long AWAY_NANOS = 3_000_000_000L;

  /** Even a failover on overloaded machines is shorter than this. */
  private static final long LONG_AWAY_NANOS = 10_000_000_000L;

  /** The node's clock may run this much slower than a server's: one part in ten. */
  static final int DRIFT_SHARE = 10;

  private static final long NANOS_PER_MILLI = 1_000_000;

  /** The clocks are not read at one instant, so a smaller change between them means nothing. */
  private static final long LEAST_JUMP_NANOS = 10 * NANOS_PER_MILLI;

  private final LongSupplier clock;
  private final LongSupplier wallMillis;
  private long lengthNanos;
  private volatile long endNanos;

  /** How far the wall clock was ahead of the monotonic one, when they were last compared. */
  private volatile long wallLeadNanos;

  /** All that the wall clock has gained in jumps. */
  private long missedNanos;

  /** Whether a caller has found the lease invalid, and may be waiting for it. */
  private volatile boolean isAwaited;

  private boolean suspended = true;

  /** Counted in ticks, which leaves out the node's own pauses. */
  private long silentNanos;

  public Lease(LongSupplier clock, LongSupplier wallMillis) {
    this.clock = clock;
    this.wallMillis = wallMillis;
    this.endNanos = clock.getAsLong();
    this.wallLeadNanos = wallNanos() - endNanos;
  }

  /** Any thread may call this, and ask whether the lease is valid. */
  public long nowNanos() {
    return clock.getAsLong();
  }

  public boolean isValid() {
    return isValidAt(nowNanos(), wallNanos());
  }

  boolean isValidAt(long nowNanos, long wallNanos) {
    long leadNanos = wallLeadNanos; // Before the end, which a jump moves first.
    long byWallNanos = wallNanos - leadNanos;
    long end = endNanos;
    boolean valid = nowNanos - end < 0 && byWallNanos - end < 0;
    if (!valid) {
      isAwaited = true;
    }
    return valid;
  }

  /** Returns when the lease lapsed or will lapse. */
  public long endNanos() {
    return endNanos;
  }

  long wallEndNanos() {
    return endNanos + wallLeadNanos;
  }

  /**
   * Whether a lapse has been noticed. Reads in an open moment consult no clock, and stop on this.
   */
  public boolean isSuspended() {
    return suspended;
  }

  /** Returns true once for each lapse. */
  public boolean noticeLapse() {
    compareClocks();
    boolean lapsed = !suspended && !isValid();
    suspended |= lapsed;
    return lapsed;
  }

  /**
   * Ends the stripe's silence, on a welcome, a save or a renewal. A pong or a copy does not count,
   * since an active that cannot save still sends those.
   */
  public void answered() {
    silentNanos = 0;
  }

  public boolean isAway() {
    return silentNanos >= AWAY_NANOS;
  }

  boolean isLongAway() {
    return silentNanos >= LONG_AWAY_NANOS;
  }

  void tick() {
    silentNanos += Ticks.NANOS;
  }

  public long lengthNanos() {
    return lengthNanos;
  }

  void length(long nanos) {
    lengthNanos = nanos - nanos / DRIFT_SHARE;
  }

  /** Returns the time for a renewal to carry. It includes what the monotonic clock has missed. */
  long timeOfSending() {
    return compareClocks() + missedNanos;
  }

  /** Extends the lease, and returns whether that ended a lapse. */
  public boolean renewed(long sentAt) {
    compareClocks();
    answered();
    long newEndNanos = sentAt - missedNanos + lengthNanos;
    if (newEndNanos - endNanos > 0) {
      endNanos = newEndNanos;
    }
    boolean valid = isValid();
    boolean ended = valid && isAwaited;
    isAwaited = !valid;
    suspended &= !valid;
    return ended;
  }

  /** Has no call's time limit count the time before a new stripe was needed. */
  void lapseFromNow() {
    if (!isValid()) {
      endNanos = nowNanos();
    }
  }

  void makeEndless() {
    endNanos = nowNanos() + Long.MAX_VALUE / 4;
  }

  public void end() {
    endBy(nowNanos());
  }

  public void endBy(long nanos) {
    if (nanos - endNanos < 0) {
      endNanos = nanos;
    }
  }

  /** Takes a forward jump of the wall clock off the lease. Returns the monotonic time. */
  private long compareClocks() {
    long nowNanos = nowNanos();
    long leadNanos = wallNanos() - nowNanos;
    long jumpNanos = leadNanos - wallLeadNanos;
    if (jumpNanos >= LEAST_JUMP_NANOS) {
      missedNanos += jumpNanos;
      long end = endNanos;
      endNanos = end - Math.max(0, Math.min(jumpNanos, end - nowNanos));
    }
    if (Math.abs(jumpNanos) >= LEAST_JUMP_NANOS) {
      wallLeadNanos = leadNanos;
    }
    return nowNanos;
  }

  long wallNanos() {
    return wallMillis.getAsLong() * NANOS_PER_MILLI;
  }
}
