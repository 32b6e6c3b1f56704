package io.oneheap.stripe.delegation;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Spreads hot locks over the nodes that use them. A node that had gathered several would reach its
 * limit long before the others. Nodes are known by their connections' numbers.
 */
final class HolderLoads {
  private static final long SECOND_NANOS = 1_000_000_000;

  /** Fewer calls a second are no burden. */
  private static final int LIGHT_CALLS = 200;

  // The calls from other nodes that each has been sent in this second, and in the last.
  private Int2IntOpenHashMap calls = new Int2IntOpenHashMap();
  private Int2IntOpenHashMap lastCalls = new Int2IntOpenHashMap();
  private long secondStartNanos;

  /** After a move, the counts are of use again once a whole second has passed. */
  private int secondsToWait;

  /**
   * Counts an offer on a hot lock, unless that lock had better move to the caller. It moves only if
   * its new holder would then be clearly less busy than its old one is. A new holder is slow at
   * first, so a node's busiest lock stays, and its others go.
   */
  boolean staysWith(int holder, int caller, int offersPerSecond) {
    int load = lastCalls.get(holder);
    boolean moves =
        secondsToWait == 0
            && load >= LIGHT_CALLS
            && offersPerSecond <= load / 2
            && lastCalls.get(caller) + offersPerSecond < load - load / 4;
    if (moves) {
      secondsToWait = 2;
    } else {
      calls.addTo(holder, 1);
    }
    return !moves;
  }

  void tick(long nowNanos) {
    if (nowNanos - secondStartNanos >= SECOND_NANOS) {
      secondStartNanos = nowNanos;
      secondsToWait = Math.max(0, secondsToWait - 1);
      lastCalls = calls;
      calls = new Int2IntOpenHashMap();
    }
  }
}
