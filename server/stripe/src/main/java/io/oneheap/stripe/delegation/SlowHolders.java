package io.oneheap.stripe.delegation;

import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Finds the nodes that keep every caller waiting, because they pause or are short of processors.
 * Their hot locks then go to other nodes.
 */
final class SlowHolders {
  /** A stall keeps this many calls waiting at once, each for this long. */
  private static final int STALL_CALLS = 4;

  private static final long STALL_NANOS = 20_000_000;

  /** A node is slow after this many stalls, each within the period of the last. */
  private static final int STALLS = 3;

  private static final long PERIOD_NANOS = 4_000_000_000L;
  private static final long SLOW_NANOS = 60_000_000_000L;

  /** A new holder is slow until its code is compiled, so locks must not keep moving. */
  private static final long BETWEEN_MOVES_NANOS = 10_000_000_000L;

  private static final class Stalls {
    int count;
    int callsInLast;
    long lastEndNanos;
    boolean isSlow;
  }

  /** By connection. */
  private final Int2ObjectOpenHashMap<Stalls> nodes = new Int2ObjectOpenHashMap<>();

  private long nextMoveNanos;

  boolean isSlow(NodeStream node) {
    Stalls stalls = nodes.isEmpty() ? null : nodes.get(node.number);
    return stalls != null && stalls.isSlow;
  }

  /** Notes that a holder has now answered a call, and returns whether that was late. */
  boolean answered(NodeStream holder, long calledNanos, long nowNanos) {
    if (nowNanos - calledNanos < STALL_NANOS) {
      return false;
    }
    Stalls stalls = nodes.computeIfAbsent(holder.number, first -> new Stalls());
    if (calledNanos >= stalls.lastEndNanos) { // Otherwise it waited through the same stall.
      stalls.callsInLast = 0;
      stalls.lastEndNanos = nowNanos;
    }
    stalls.count += ++stalls.callsInLast == STALL_CALLS ? 1 : 0;
    if (!stalls.isSlow && stalls.count >= STALLS && nowNanos >= nextMoveNanos) {
      stalls.isSlow = true;
      nextMoveNanos = nowNanos + BETWEEN_MOVES_NANOS;
    }
    return true;
  }

  void tick(long nowNanos) {
    nodes
        .values()
        .removeIf(
            stalls -> nowNanos - stalls.lastEndNanos > (stalls.isSlow ? SLOW_NANOS : PERIOD_NANOS));
  }
}
