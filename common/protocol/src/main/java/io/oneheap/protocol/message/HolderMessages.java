package io.oneheap.protocol.message;

/**
 * How a node finds out who has a lock, for its slow log. Nothing rests on an answer, so any of
 * these may be lost.
 */
public final class HolderMessages {
  private HolderMessages() {}

  /** What a node says. */
  public interface ToStripe {
    void whoHolds(long lock);

    /** Answers {@link ToNode#describeHold}. */
    void holdDescribed(long lock, long asker, String description);
  }

  /** What a server says. */
  public interface ToNode {
    /** Asks a node that has the lock's grant what its threads are doing with it. */
    void describeHold(long lock, long asker);

    /** Names another node that has the grant: at once with no description, and again with one. */
    void heldBy(long lock, String node, String description);
  }
}
