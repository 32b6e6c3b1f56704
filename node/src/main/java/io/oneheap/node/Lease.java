package io.oneheap.node;

import java.util.function.LongSupplier;

/**
 * How long this node may rely on its grants and copies. It counts from when a renewal was
 * <i>sent</i>, less a margin for clock drift, so it lapses here before the stripe lets it expire.
 */
final class Lease {
  /** The node's clock may run this much slower than a server's: one part in ten. */
  private static final int DRIFT_SHARE = 10;

  private final LongSupplier clock;
  private long lengthNanos;
  private volatile long endNanos;
  private boolean suspended = true;

  Lease(LongSupplier clock) {
    this.clock = clock;
    this.endNanos = clock.getAsLong();
  }

  /** Any thread may call this. */
  boolean isValid() {
    return clock.getAsLong() - endNanos < 0;
  }

  /** Returns when the lease lapsed or will lapse. */
  long endNanos() {
    return endNanos;
  }

  /** Whether a lapse has been noticed. Lock-free reads, which consult no clock, stop on this. */
  boolean isSuspended() {
    return suspended;
  }

  /** Returns true once for each lapse. */
  boolean noticeLapse() {
    boolean lapsed = !suspended && !isValid();
    suspended |= lapsed;
    return lapsed;
  }

  void length(long nanos) {
    lengthNanos = nanos - nanos / DRIFT_SHARE;
  }

  /** Extends the lease, and returns whether that ended a lapse. */
  boolean renewed(long sentAtNanos) {
    boolean wasValid = isValid();
    if (sentAtNanos + lengthNanos - endNanos > 0) {
      endNanos = sentAtNanos + lengthNanos;
    }
    boolean valid = isValid();
    suspended &= !valid;
    return valid && !wasValid;
  }

  void end() {
    if (isValid()) {
      endNanos = clock.getAsLong();
    }
  }
}
