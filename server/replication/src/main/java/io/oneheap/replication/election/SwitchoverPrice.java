package io.oneheap.replication.election;

/**
 * Tells when a slow active has cost its callers as much as a switchover would. A stall of S seconds
 * delays about 2 S seconds of requests, by S / 2 each. So a delay of D has cost as much after S * S
 * / D. Nobody knows how long a spell will last, but waiting that long at most doubles the loss.
 */
final class SwitchoverPrice {
  /** Nodes claim their grants again, and that is what grows. A million stall callers for 1.25 s. */
  private static final double STALL_NANOS_PER_GRANT = 1_250;

  /** A delay also limits what one lock can serve, so none is borne for longer. */
  private static final double LONGEST_WAIT_NANOS = 60e9;

  /** The share of the price that callers have paid. */
  private double paid;

  /** Counts a time in which callers had this delay. */
  void bear(long elapsedNanos, long delayNanos, long grants) {
    paid = Math.min(1, paid + share(elapsedNanos, delayNanos, grants));
  }

  /** Takes back what {@link #bear} would have counted. */
  void forgive(long elapsedNanos, long delayNanos, long grants) {
    paid = Math.max(0, paid - share(elapsedNanos, delayNanos, grants));
  }

  private static double share(long elapsedNanos, long delayNanos, long grants) {
    double stallNanos = STALL_NANOS_PER_GRANT * (double) grants;
    double waitNanos = Math.min(LONGEST_WAIT_NANOS, stallNanos * stallNanos / (double) delayNanos);
    return waitNanos == 0 ? 1 : (double) elapsedNanos / waitNanos;
  }

  boolean isPaid() {
    return paid == 1;
  }

  void forget() {
    paid = 0;
  }
}
