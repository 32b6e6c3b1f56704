package io.oneheap.stripe.delegation;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * Decides which locks are hot. A lock turns hot at the second offer within a second that finds it
 * on another node, and stays so while such offers keep coming.
 */
final class LockHeat {
  private static final long WARM_NANOS = 1_000_000_000;
  private static final long HOT_NANOS = 2_000_000_000;

  // When each lock was last offered from afar, oldest first.
  private final Long2LongLinkedOpenHashMap warm = new Long2LongLinkedOpenHashMap();
  private final Long2LongLinkedOpenHashMap hot = new Long2LongLinkedOpenHashMap();

  boolean isHot(long lock) {
    return hot.containsKey(lock);
  }

  /** Notes an offer that has found the lock on another node. */
  void offered(long lock, long nowNanos) {
    boolean again = hot.containsKey(lock) || warm.containsKey(lock);
    (again ? hot : warm).putAndMoveToLast(lock, nowNanos);
  }

  void tick(long nowNanos) {
    forgetBefore(warm, nowNanos - WARM_NANOS);
    forgetBefore(hot, nowNanos - HOT_NANOS);
  }

  private static void forgetBefore(Long2LongLinkedOpenHashMap offers, long nanos) {
    while (!offers.isEmpty() && offers.get(offers.firstLongKey()) < nanos) {
      offers.removeFirstLong();
    }
  }
}
