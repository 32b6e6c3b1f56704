package io.oneheap.protocol.message;

/** The message with which an active spares a network that is full. */
public final class PaceMessages {
  /** The longest gap between a link's frames. */
  public static final int LONGEST_GAP_NANOS = 10_000_000;

  private PaceMessages() {}

  /** What the active sends. */
  public interface ToNode {
    /** Asks the node to leave this long between its frames, on average. Zero ends that. */
    void spaceFrames(long gapNanos);
  }
}
