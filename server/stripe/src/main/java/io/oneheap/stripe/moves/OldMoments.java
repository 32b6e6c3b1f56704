package io.oneheap.stripe.moves;

/**
 * Waits for the moments from before a stamp to end, as a cycle of garbage collection does. The
 * target has no earlier past of what it takes.
 */
final class OldMoments {
  private final Features active;
  private final long stamp;
  private long quietNanos;

  OldMoments(Features active, long stamp) {
    this.active = active;
    this.stamp = stamp;
  }

  long stamp() {
    return stamp;
  }

  void tick(long elapsedNanos) {
    quietNanos = active.moments().takeOldestInUse() < stamp ? 0 : quietNanos + elapsedNanos;
  }

  boolean haveEnded() {
    return quietNanos > active.settings().garbage().momentNanos();
  }
}
