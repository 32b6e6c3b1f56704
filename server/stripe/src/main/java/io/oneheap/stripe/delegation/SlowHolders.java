package io.oneheap.stripe.delegation;

import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntSupplier;

/**
 * Finds the nodes that keep pausing while calls wait for them. Their hot locks then go to other
 * nodes. A holder that is only busy keeps its locks: a new one would be slower until it has
 * compiled their sections.
 */
final class SlowHolders {
  /** In a stall the holder answers nothing for this long, while this many calls wait. */
  private static final int STALL_CALLS = 4;

  private static final long STALL_NANOS = 50_000_000;

  /**
   * On several stripes a healthy holder answers only once in a few round trips and a save. And a
   * crowd loses far more to a holder that has yet to compile its sections than to short pauses.
   */
  private static final long LONG_STALL_NANOS = 10 * STALL_NANOS;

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
    long lastAnswerNanos;
    long slowUntilNanos;
  }

  /** By connection. */
  private final Int2ObjectOpenHashMap<Stalls> nodes = new Int2ObjectOpenHashMap<>();

  private final IntSupplier nodeCount;
  private final boolean isStriped;
  private long nextMoveNanos;

  SlowHolders(IntSupplier nodeCount, boolean isStriped) {
    this.isStriped = isStriped;
    this.nodeCount = nodeCount;
  }

  boolean isSlow(NodeStream node, long nowNanos) {
    Stalls stalls = nodes.isEmpty() ? null : nodes.get(node.number);
    return stalls != null && nowNanos < stalls.slowUntilNanos;
  }

  /**
   * Notes that a holder has now answered a call, and returns whether that waited through a stall.
   */
  boolean answered(NodeStream holder, long calledNanos, boolean isInCrowd, long nowNanos) {
    long stallNanos = isStriped || isInCrowd ? LONG_STALL_NANOS : STALL_NANOS;
    Stalls stalls = stallsOf(holder);
    if (nowNanos - Math.max(calledNanos, stalls.lastAnswerNanos) >= stallNanos) {
      stalls.count = nowNanos - stalls.lastEndNanos > PERIOD_NANOS ? 0 : stalls.count;
      stalls.callsInLast = 0;
      stalls.lastEndNanos = nowNanos;
    }
    stalls.lastAnswerNanos = nowNanos;
    if (stalls.lastEndNanos - calledNanos < stallNanos) {
      return false;
    }
    stalls.count += ++stalls.callsInLast == STALL_CALLS ? 1 : 0;
    if (stalls.count >= STALLS
        && nowNanos >= Math.max(nextMoveNanos, stalls.slowUntilNanos)
        && areFewSlow(nowNanos)) {
      stalls.slowUntilNanos = nowNanos + SLOW_NANOS;
      nextMoveNanos = nowNanos + BETWEEN_MOVES_NANOS;
    }
    return true;
  }

  /** Follows a grant. The calls that have waited for that were not kept by a pause. */
  void hasWaitedForLock(NodeStream holder, long nowNanos) {
    stallsOf(holder).lastAnswerNanos = nowNanos;
  }

  /** A lock can be granted over a connection that has ended, and nothing is kept for that. */
  private Stalls stallsOf(NodeStream holder) {
    return holder.isClosed()
        ? new Stalls()
        : nodes.computeIfAbsent(holder.number, first -> new Stalls());
  }

  /** If all nodes pause, calling each slow in turn would leave every hot lock to the last. */
  private boolean areFewSlow(long nowNanos) {
    long slow = nodes.values().stream().filter(each -> nowNanos < each.slowUntilNanos).count();
    return slow < Math.max(1, nodeCount.getAsInt() / 4);
  }

  void lost(NodeStream node) {
    nodes.remove(node.number);
  }
}
