package io.oneheap.stripe.garbage;

import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.log.Grace;
import io.oneheap.stripe.log.Records;

/**
 * The time that expired nodes have to rejoin, and report what they still hold. Such a node may only
 * be paused, with the one reference to an item that it took from a queue.
 *
 * <p>What is left of it is saved about once a second, so a new view neither cuts it short nor
 * starts it again.
 *
 * <p>A cycle that waits for it saves that its doubts <i>stand</i>: every member has reported, and
 * holds none of them. Only a node that rejoins can change that. So a later view resumes the wait,
 * however many members expire meanwhile.
 */
final class RejoinGrace {
  private static final long SAVE_EVERY_NANOS = 1_000_000_000;

  private final Appender log;
  private final long wholeNanos;
  private long leftNanos;

  /** The part of {@link #leftNanos} that holds up the verdict on the present doubts. */
  private long holdNanos;

  private boolean doubtsStand;
  private Grace logged;

  RejoinGrace(Appender log, long wholeNanos, Grace saved) {
    this.log = log;
    this.wholeNanos = wholeNanos;
    this.leftNanos = saved.leftNanos();
    this.holdNanos = saved.holdNanos();
    this.doubtsStand = saved.doubtsStand();
    this.logged = saved;
  }

  /**
   * Starts it again, ahead of a node's expiry in the log. If the node has reported, this cycle is
   * safe, so a stream of expiries cannot stall collection.
   */
  void restart(boolean hasReported) {
    leftNanos = wholeNanos;
    holdNanos = hasReported || doubtsStand ? holdNanos : wholeNanos;
    save();
  }

  /** Counts time in which a node could have rejoined. */
  void tick(long renewableNanos) {
    leftNanos = Math.max(0, leftNanos - renewableNanos);
    holdNanos = Math.max(0, holdNanos - renewableNanos);
    if (logged.leftNanos() - leftNanos >= SAVE_EVERY_NANOS
        || (leftNanos == 0 && logged.leftNanos() > 0)) {
      save();
    }
  }

  boolean holdsUpCycle() {
    return holdNanos > 0;
  }

  boolean doubtsStand() {
    return doubtsStand;
  }

  void setDoubtsStand(boolean stand) {
    if (doubtsStand != stand) {
      doubtsStand = stand;
      save();
    }
  }

  /** A cycle will add doubts, and expired nodes cannot report for it. */
  void beginAfresh() {
    holdNanos = leftNanos;
    setDoubtsStand(false);
  }

  private void save() {
    Grace now = new Grace(leftNanos, holdNanos, doubtsStand);
    if (!now.equals(logged)) {
      logged = now;
      log.append(out -> Records.grace(out, now));
    }
  }
}
