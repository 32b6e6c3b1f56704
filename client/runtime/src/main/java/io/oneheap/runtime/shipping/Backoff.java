package io.oneheap.runtime.shipping;

/**
 * Skips more and more of the attempts that keep failing. Threads race for its counts, which at
 * worst costs or spares a few attempts.
 */
final class Backoff {
  /** What always fails is still attempted once in this many calls. */
  private static final int MAX_SKIPS = 1024;

  private int penalty;
  private int skips;
  private int round;

  Backoff(int firstSkips) {
    skips = firstSkips;
  }

  boolean skips() {
    int left = skips;
    if (left > 0) {
      skips = left - 1;
    }
    return left > 0;
  }

  /** Tells whether attempts have lately failed so often that some are skipped. */
  boolean keepsFailing() {
    return penalty / 4 > 0;
  }

  /** Returns what {@link #failed} needs of an attempt that begins now. */
  int round() {
    return round;
  }

  /**
   * Each failure in a row doubles the calls to skip, from the third on. Attempts that overlap count
   * as one, or a crowd that meets one passing trouble would keep its lock moving for a long time.
   */
  void failed(int begunIn) {
    if (begunIn != round) {
      return;
    }
    round++;
    penalty = Math.min(4 * MAX_SKIPS, 2 * penalty + 1);
    skips = penalty / 4;
  }

  void succeeded() {
    if (penalty > 0) {
      penalty /= 2;
    }
  }
}
