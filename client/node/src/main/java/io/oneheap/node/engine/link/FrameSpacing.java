package io.oneheap.node.engine.link;

/**
 * Says when a link's next frame may leave, while its stripe's network is full. Messages that wait
 * here share a packet, and those that wait in the network's queue do not.
 *
 * <p>Only the average gap is bounded. So a quiet link's frames leave at once, even if one answers
 * the reply to another.
 */
public final class FrameSpacing {
  /** So many frames may leave together after a silence. */
  private static final int BURST = 2;

  /** The gap is halved on a node that serves so many calls of other nodes in a tick. */
  private static final int CALLS_TO_HALVE = 4;

  private long askedGapNanos;
  private long servedCalls;

  /** When the frames so far would have ended, had each taken a whole gap. */
  private long paidNanos;

  FrameSpacing(long nowNanos) {
    paidNanos = nowNanos;
  }

  /** Takes the gap that the active asks for. With zero, no frame waits. */
  public void setGap(long nanos) {
    askedGapNanos = nanos;
  }

  /** Notes how many calls the node has served in the last tick. Their callers all wait for it. */
  void served(long calls) {
    servedCalls = calls;
  }

  boolean isOn() {
    return askedGapNanos > 0;
  }

  /** Returns how long a frame must wait. That is never more than the gap. */
  long nanosUntilTurn(long nowNanos) {
    long owedNanos = Math.max(0, Math.min(paidNanos - nowNanos, BURST * gapNanos()));
    paidNanos = nowNanos + owedNanos; // A gap that has shrunk owes less.
    return Math.max(0, owedNanos - (BURST - 1) * gapNanos());
  }

  /** Returns whether a frame may leave, and if so counts it. */
  boolean takeTurn(long nowNanos) {
    boolean isTurn = nanosUntilTurn(nowNanos) == 0;
    paidNanos += isTurn ? gapNanos() : 0;
    return isTurn;
  }

  private long gapNanos() {
    return askedGapNanos * CALLS_TO_HALVE / (CALLS_TO_HALVE + servedCalls);
  }
}
