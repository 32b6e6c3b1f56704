package io.oneheap.stripe.garbage;

import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.log.Grace;
import io.oneheap.stripe.log.Records;
import io.oneheap.stripe.member.MemberNode;

/**
 * The time that expired nodes have to rejoin, and report what they still hold. Such a node may only
 * be paused, with the one reference to an item that it took from a queue.
 *
 * <p>What is left of it is saved about once a second, so a new view neither cuts it short nor
 * starts it again.
 *
 * <p>A cycle that waits for it saves that its doubts <i>stand</i>: every member has reported, and
 * holds none of them. Only a node that rejoins can change that. So a later view resumes the wait,
 * however many members expire meanwhile. It does so even if a node rejoins first. Then a member
 * that the view has served may hold anything too, until it has reported.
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

  /** Whether the doubts stood as the view began, and only nodes that rejoin have shaken them. */
  private boolean areInherited;

  /** Whether the view has begun to mark. Reports count from then, and are lost with the marks. */
  private boolean hasResumed;

  RejoinGrace(Appender log, long wholeNanos, Grace saved) {
    this.log = log;
    this.wholeNanos = wholeNanos;
    this.leftNanos = saved.leftNanos();
    this.holdNanos = saved.holdNanos();
    this.doubtsStand = saved.doubtsStand();
    this.areInherited = doubtsStand;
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

  /** Returns whether the next cycle may go on with the same doubts and the same wait. */
  boolean mayResume() {
    return doubtsStand || (areInherited && !hasResumed);
  }

  void resume() {
    hasResumed = true;
  }

  /** Returns whether a member has had no way to a doubted object since the doubts last stood. */
  boolean isClear(MemberNode member) {
    return areInherited && !member.hasBeenWelcomed();
  }

  /** A node that may hold anything is about to join. */
  void rejoining() {
    saveStanding(false);
  }

  void setDoubtsStand(boolean stand) {
    areInherited &= stand;
    saveStanding(stand);
  }

  private void saveStanding(boolean stand) {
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
