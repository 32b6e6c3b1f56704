package io.oneheap.node.host;

import io.oneheap.node.object.Waiter;

/**
 * Keeps one of a turn's next threads awake, since waking it would take longer than most sections.
 * It gives way meanwhile: the lock's holder may be waiting for the same processor.
 */
final class StandBy {
  /** Enough for the sections that are ahead of it, if each changes a few collections. */
  private static final long LIMIT_NANOS = 400_000;

  /** A virtual thread that keeps its carrier cannot give way. Waking takes about half of this. */
  private static final long PINNED_LIMIT_NANOS = 100_000;

  private StandBy() {}

  /** Polls for a wake-up that is about to come. Returns false if the thread should sleep for it. */
  static boolean forWakeUp(Waiter waiter) {
    if (!waiter.standsBy) {
      return false;
    }
    long limitNanos = Carriers.mayPin() ? PINNED_LIMIT_NANOS : LIMIT_NANOS;
    long startNanos = System.nanoTime();
    while (waiter.standsBy && System.nanoTime() - startNanos < limitNanos) {
      Carriers.giveWay();
    }
    return !waiter.standsBy;
  }
}
