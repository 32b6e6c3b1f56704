package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Want;
import java.util.List;

/** The messages about a node's copies of objects, and scans of maps. */
public final class CopyMessages {
  private CopyMessages() {}

  /** From a node to a server. */
  public interface ToStripe {
    /** Shows a stamp from another stripe. All that this one stamps from now on is above it. */
    void seen(long stamp);

    /** Shows a stamp, and asks to be told {@link ToNode#through} as soon as it is that high. */
    void reach(long stamp);

    /** Asks for copies. The stripe answers and follows every one. */
    void fetch(List<Want> wants);

    /**
     * Asks that each of the next few invalidations of a followed copy be followed by the new
     * version, as if the node had fetched it. The stripe may ignore this.
     */
    void subscribe(long id, int changes);

    /**
     * Says that a thread sleeps until this copy's next invalidation, which should not be delayed.
     */
    void await(long id);

    /**
     * Asks not to be followed on these objects. The stripe invalidates each that it followed, which
     * also covers a copy that crossed this message.
     */
    void drop(long[] ids);

    /** Asks for up to {@code limit} of a map's buckets, in id order, above {@code afterBucket}. */
    void scan(long request, long map, long afterBucket, int limit);

    /**
     * Asks for as many of these copies, in order, as fit in {@code maxBytes}, and perhaps for the
     * small objects that they refer to. The stripe may pass over any. It ends with a {@link
     * ToNode#page} of no buckets, whose {@code entries} says how many wants it got through.
     */
    void fetchAhead(long request, List<Want> wants, int maxBytes, boolean withParts);
  }

  /** From a server to a node. */
  public interface ToNode {
    /**
     * Every invalidation and result up to this stamp has come. No copy that is newer comes before
     * this has been said of its stamp. {@link CommitMessages.ToNode#saved} says the same of its
     * own.
     */
    void through(long stamp);

    /**
     * Gives an object, asked for or not, and follows it. One that does not exist, such as an empty
     * bucket or a collected object, has stamp 0, type 0 and no slots.
     */
    void copy(long id, long stamp, int type, int hash, Input body);

    /** Says that the version which the node named is current, and follows it. */
    void unchanged(long id, long stamp);

    /**
     * Gives what has changed since a version, and follows the object. It is of use only to a copy
     * at {@code fromStamp} or later.
     *
     * @param changes as {@code Patches} defines them
     */
    void patch(long id, long fromStamp, Input changes);

    /** The copy is out of date, and no longer followed. */
    void invalidate(long id);

    /** The copies from here up to the next {@link #page} are for that request. */
    void pageBegins(long request);

    /**
     * Answers a scan, after copies of those buckets that were not followed.
     *
     * @param entries how many entries the whole map has
     * @param more whether buckets remain after these
     */
    void page(long request, long entries, long[] buckets, boolean more);
  }
}
