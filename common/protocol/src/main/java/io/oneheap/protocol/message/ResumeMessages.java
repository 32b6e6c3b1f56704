package io.oneheap.protocol.message;

/** The messages by which a node goes on with its work on a new connection. */
public final class ResumeMessages {
  private ResumeMessages() {}

  /** What a node sends, within its check-in and behind its claims. */
  public interface ToStripe {
    /**
     * Names copies that were followed on the last connection, as {@code KeptRuns} lays them out.
     * The active follows them from here on, so it may invalidate or uncover one ahead of the
     * welcome.
     */
    void keep(long[] runs);

    /** Ends those. The node has had their every invalidation up to this stamp. */
    void keepSince(long through);
  }

  /** What the active sends. */
  public interface ToNode {
    /**
     * Has followed the invalidations that the node missed. Unless this comes ahead of the welcome,
     * no copy is followed.
     */
    void kept();

    /** A request to read waits only for nodes that have yet to check in. This is only a hint. */
    void heldUp(long lock);
  }
}
