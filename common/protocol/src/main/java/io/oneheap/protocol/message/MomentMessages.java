package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;

/** The messages about reads of an earlier saved state. */
public final class MomentMessages {
  private MomentMessages() {}

  /** From a node to a server. */
  public interface ToStripe {
    /** Opens a snapshot of the saved state, which is kept until it or the connection closes. */
    void openMoment(long moment);

    /**
     * Gives a snapshot of several stripes its stamp, which covers what each had when it answered.
     */
    void fixMoment(long moment, long stamp);

    void closeMoment(long moment);

    /**
     * Asks for objects as they were at a stamp. The answers carry the moment's number. From level
     * 2, asking for none says that a moment at this stamp is still open.
     */
    void fetchAt(long moment, long stamp, long[] ids);

    /**
     * Precedes a request for a moment that opened, this long ago, with no lease on the stripe. The
     * moment is lost if it lacks a change that may have been saved over a lease before that: to one
     * of these objects or, with none, to any.
     */
    void requireRecent(long moment, long stamp, long ageMillis, long[] ids);

    /** A {@link CopyMessages.ToStripe#scan} as of a stamp. */
    void scanAt(long moment, long stamp, long request, long map, long afterBucket, int limit);
  }

  /** From a server to a node. */
  public interface ToNode {
    /** The moment is the saved state at this point in the stream. */
    void momentOpened(long moment);

    /** Gives an object as it was at a moment. It is not followed. */
    void pastCopy(long moment, long id, long stamp, int type, int hash, Input body);

    /** Answers a request for a moment that the stripe can no longer show. */
    void momentLost(long moment);
  }
}
