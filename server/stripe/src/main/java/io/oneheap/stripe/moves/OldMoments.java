package io.oneheap.stripe.moves;

/**
 * Waits for the moments from before a stamp to end, as a cycle of garbage collection does. The
 * target has no earlier past of what it takes.
 */
final class OldMoments {
  /** A call is shown no older past anyway, and one that never ends must not stop a move. */
  private static final long MAX_PAUSE_NANOS = 30_000_000_000L;

  private final Features active;
  private final long stamp;
  private long quietNanos;
  private long waitedNanos;

  OldMoments(Features active, long stamp) {
    this.active = active;
    this.stamp = stamp;
  }

  long stamp() {
    return stamp;
  }

  void tick(long elapsedNanos) {
    waitedNanos += elapsedNanos;
    boolean isPaused = active.moments().takeOldestPaused() < stamp && waitedNanos < MAX_PAUSE_NANOS;
    quietNanos =
        active.moments().takeOldestInUse() < stamp || isPaused ? 0 : quietNanos + elapsedNanos;
  }

  boolean haveEnded() {
    return quietNanos > active.settings().garbage().momentNanos();
  }
}
