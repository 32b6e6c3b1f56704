package io.oneheap.stripe.delegation;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * Decides which locks are hot. A lock turns hot at the second offer within a second that finds it
 * on another node, and stays so while such offers keep coming.
 *
 * <p>Shipping a section saves a round trip, but costs the nodes more work than moving a lock for
 * which nobody queues. So when many locks are offered, only the busiest are hot, and those that
 * have a queue. On a slow network a few offers a second make one.
 */
final class LockHeat {
  private static final long WARM_NANOS = 1_000_000_000;
  private static final long HOT_NANOS = 2_000_000_000;

  /** This many locks may be hot at any rate. */
  private static final int BUSIEST = 16;

  /** With this many offers a second, a lock that moved would have a queue. */
  private static final int CONTENDED_OFFERS = 100;

  // When each lock was last offered from afar, oldest first.
  private final Long2LongLinkedOpenHashMap warm = new Long2LongLinkedOpenHashMap();
  private final Long2LongLinkedOpenHashMap hot = new Long2LongLinkedOpenHashMap();

  // Each lock's offers in this second, and in the last.
  private Long2IntOpenHashMap offers = new Long2IntOpenHashMap();
  private Long2IntOpenHashMap lastOffers = new Long2IntOpenHashMap();
  private long secondStartNanos;

  /** A hot lock needs this many in one of those seconds. */
  private int offersNeeded;

  boolean isHot(long lock) {
    return hot.containsKey(lock);
  }

  int offersPerSecond(long lock) {
    return Math.max(offers.get(lock), lastOffers.get(lock));
  }

  /** Notes an offer that has found the lock on another node. */
  void offered(long lock, boolean hasQueue, long nowNanos) {
    boolean again = hot.containsKey(lock) || warm.containsKey(lock);
    offers.addTo(lock, 1);
    boolean isHot = again && (hasQueue || offersPerSecond(lock) >= offersNeeded);
    (isHot ? hot : warm).putAndMoveToLast(lock, nowNanos);
  }

  void makeHot(long lock, long nowNanos) {
    hot.putAndMoveToLast(lock, nowNanos);
  }

  void tick(long nowNanos) {
    forgetBefore(warm, nowNanos - WARM_NANOS);
    forgetBefore(hot, nowNanos - HOT_NANOS);
    if (nowNanos - secondStartNanos >= WARM_NANOS) {
      secondStartNanos = nowNanos;
      offersNeeded = offersOfTheBusiest();
      lastOffers = offers;
      offers = new Long2IntOpenHashMap();
    }
  }

  /** Returns the fewest offers that at most {@link #BUSIEST} locks have had, or that contend. */
  private int offersOfTheBusiest() {
    int[] locksByOffers = new int[CONTENDED_OFFERS + 1];
    offers.values().forEach(count -> locksByOffers[Math.min(count, CONTENDED_OFFERS)]++);
    int needed = CONTENDED_OFFERS;
    int locks = locksByOffers[needed];
    while (needed > 2 && (locks += locksByOffers[needed - 1]) <= BUSIEST) {
      needed--;
    }
    return needed > 2 ? needed : 0;
  }

  private static void forgetBefore(Long2LongLinkedOpenHashMap offers, long nanos) {
    while (!offers.isEmpty() && offers.get(offers.firstLongKey()) < nanos) {
      offers.removeFirstLong();
    }
  }
}
