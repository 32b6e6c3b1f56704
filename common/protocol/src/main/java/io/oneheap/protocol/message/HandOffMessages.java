package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Premises;

/**
 * The messages by which a write lock passes on while its batches are <i>held</i>: two servers have
 * them in memory, and they are not yet saved. All need the third level.
 */
public final class HandOffMessages {
  private HandOffMessages() {}

  /** What a node sends. */
  public interface ToStripe {
    /**
     * Offers a lock that is due back. All that its holders here have seen is saved, or inherited,
     * or among these batches and those that they depend on. The numbers rise. With one stripe the
     * return follows at once, and otherwise after {@link ToNode#held}.
     */
    void passEarly(long lock, long[] batches);

    /**
     * Comes first in a check-in, and names the last held batch that the node has relied on. If the
     * stripe has lost that, it lets the node expire.
     */
    void reliedOn(long era, long stamp);
  }

  /** What the active sends. */
  public interface ToNode {
    /** Answers an offer: its batches are held, and sure to be accepted. The last has this stamp. */
    void held(long lock, long batch, long stamp);

    /** Hints that a lock's grant is about to come, so that its thread can wake meanwhile. */
    void grantIsNear(long lock);

    /**
     * Gives another node's batch that is held, and sure to be accepted. Each unsaved batch that
     * changes one of its objects ahead of it has just been given too.
     */
    void inherit(long stamp, Premises premises, Input changes);

    /** Ends those, of which there may be none. The lock's grant follows, and depends on them. */
    void inherited(long lock);

    /** Says that such a batch is saved. As with the node's own, its copies stay followed. */
    void inheritedSaved(long stamp);
  }
}
