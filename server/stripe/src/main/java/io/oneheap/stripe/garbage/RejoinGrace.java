package io.oneheap.stripe.garbage;

import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.log.Records;

/**
 * The time that expired nodes have to rejoin, and report what they still hold. Such a node may only
 * be paused, with the one reference to an item that it took from a queue.
 *
 * <p>What is left of it is saved about once a second, so a new view neither cuts it short nor
 * starts it again.
 */
final class RejoinGrace {
  private static final long SAVE_EVERY_NANOS = 1_000_000_000;

  private final Appender log;
  private final long wholeNanos;
  private long leftNanos;
  private long loggedNanos;

  /** The part of {@link #leftNanos} that holds up the present cycle. */
  private long holdNanos;

  RejoinGrace(Appender log, long wholeNanos, long savedNanos) {
    this.log = log;
    this.wholeNanos = wholeNanos;
    this.leftNanos = savedNanos;
    this.loggedNanos = savedNanos;
    this.holdNanos = savedNanos;
  }

  /**
   * Starts it again, ahead of a node's expiry in the log. If the node has reported, this cycle is
   * safe, so a stream of expiries cannot stall collection.
   */
  void restart(boolean hasReported) {
    leftNanos = wholeNanos;
    holdNanos = hasReported ? holdNanos : wholeNanos;
    save();
  }

  /** Counts time in which a node could have rejoined. */
  void tick(long renewableNanos) {
    leftNanos = Math.max(0, leftNanos - renewableNanos);
    holdNanos = Math.max(0, holdNanos - renewableNanos);
    if (leftNanos == 0 || loggedNanos - leftNanos >= SAVE_EVERY_NANOS) {
      save();
    }
  }

  boolean holdsUpCycle() {
    return holdNanos > 0;
  }

  /** The reports are forgotten, and those of expired nodes cannot be had again. */
  void nextCycle() {
    holdNanos = leftNanos;
  }

  private void save() {
    if (loggedNanos != leftNanos) {
      loggedNanos = leftNanos;
      log.append(out -> Records.grace(out, leftNanos));
    }
  }
}
