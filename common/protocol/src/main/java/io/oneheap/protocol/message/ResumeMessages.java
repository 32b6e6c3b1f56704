package io.oneheap.protocol.message;

import io.oneheap.protocol.RunFilter;

/** The messages by which a node goes on with its work on a new connection. */
public final class ResumeMessages {
  private ResumeMessages() {}

  /** What a node sends. */
  public interface ToStripe {
    /**
     * Within a check-in, from the third level: the node has copies that pass this filter, and has
     * had their every invalidation up to a stamp. The active treats all that passes as followed, so
     * it may invalidate one ahead of the welcome. The node's covers do not count until it is next
     * told a limit.
     */
    void keepUnnamed(long through, RunFilter copies);

    /**
     * Names copies that were followed on the last connection, as {@code KeptRuns} lays them out. It
     * answers {@link ToNode#nameCopies} or, below the third level, is within the check-in.
     */
    void keep(long[] runs);

    /** Ends the names within a check-in. The stamp is as in {@link #keepUnnamed}. */
    void keepSince(long through);

    /** Ends the names that were asked for, and says whether there are no more. */
    void named(boolean isAll);
  }

  /** What the active sends. */
  public interface ToNode {
    /**
     * Has followed the invalidations that the node missed. Unless this comes ahead of the welcome,
     * no copy is followed.
     */
    void kept();

    /** Asks for the next slice of the copies' names. */
    void nameCopies();

    /** A request to read waits only for nodes that have yet to check in. This is only a hint. */
    void heldUp(long lock);
  }
}
