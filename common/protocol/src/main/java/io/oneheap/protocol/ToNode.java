package io.oneheap.protocol;

/**
 * What a server says to a node.
 *
 * <p>After a check-in, the active first sends the refusals that the node has not confirmed and then
 * {@link #welcome} or {@link #expired}. From the welcome on, the stream shows saved state only, in
 * stamp order. A copy contains exactly those batches of the node's whose results came before it.
 * And every invalidation that a batch causes comes before any grant, copy or result that is as late
 * as that batch.
 */
public interface ToNode {
  /** Sent after the greeting, on every change, and in answer to a ping. */
  void role(Role role);

  /** The server will not work with this node, and closes the connection. */
  void rejected(String reason);

  /**
   * The incarnation is live, and its join is saved. No copy is followed yet.
   *
   * @param lastBatch every batch up to this one is saved, unless it was just named as refused
   * @param through as in {@link #through}
   */
  void welcome(long lastBatch, long leaseNanos, long through);

  /**
   * Every invalidation and result up to this stamp has come. No copy that is newer comes before
   * this has been said of its stamp. {@link #saved} says the same of its own.
   */
  void through(long stamp);

  /**
   * The incarnation has ended, and that is saved. Batches above {@code lastBatch} never take
   * effect.
   *
   * @param lastBatch as in {@link #welcome}, or {@link #FORGOTTEN}
   */
  void expired(long lastBatch);

  /** The stripe no longer knows what became of an expired incarnation's batches. */
  long FORGOTTEN = -1;

  /** A mirror has confirmed the view since the renewal that carried {@code sentAt} arrived. */
  void renewed(long sentAt);

  /**
   * A batch is saved. The node's own batch invalidates none of its copies: each that is followed is
   * now at {@code stamp}. The objects that the batch did create are followed from now on.
   */
  void saved(long number, long stamp);

  void refused(long number, Refusal reason);

  /** The token rises with every grant, across views too. */
  void grant(long lock, Mode mode, long token);

  /** Asks for a grant back, down to {@code keep}. With WRITE it calls off earlier recalls. */
  void recall(long lock, Mode keep);

  /** Follows a grant: its lender expects it back once it is idle. This is only a hint. */
  void lent(long lock);

  /** Asks, after a recall, whether a thread is the reason that the grant has not come back. */
  void probe(long lock, long ticket);

  /** A thread on another node was using the lock after the probe of this number was sent. */
  void busy(long lock, int number);

  /** Asks the node to run another's call, or its own, and to answer it in a batch. */
  void serve(long lock, long caller, long number, Input parcel);

  /**
   * Gives a call's only answer, after the invalidations that it caused. It may come more than once.
   * An expiry follows all the answers, and the calls that are then left never take effect.
   */
  void answered(long number, Input parcel);

  /** Comes before {@link #expired} if the stripe has dropped answers that were not confirmed. */
  void answersForgotten();

  /**
   * Gives an object, asked for or not, and follows it. One that does not exist, such as an empty
   * bucket or a collected object, has stamp 0, type 0 and no slots.
   */
  void copy(long id, long stamp, int type, Input body);

  /** Says that the version which the node named is current, and follows it. */
  void unchanged(long id, long stamp);

  /**
   * Gives what has changed since a version, and follows the object. It is of use only to a copy at
   * {@code fromStamp} or later.
   *
   * @param changes as {@link Patches} defines them
   */
  void patch(long id, long fromStamp, Input changes);

  /** The copy is out of date, and no longer followed. */
  void invalidate(long id);

  /**
   * Answers a scan, after copies of those buckets that were not followed.
   *
   * @param entries how many entries the whole map has
   * @param more whether buckets remain after these
   */
  void page(long request, long entries, long[] buckets, boolean more);

  /** The moment is the saved state at this point in the stream. */
  void momentOpened(long moment);

  /** Gives an object as it was at a moment. It is not followed. */
  void pastCopy(long moment, long id, long stamp, int type, Input body);

  /** Answers a request for a moment that the stripe can no longer show. */
  void momentLost(long moment);

  /**
   * Asks for every {@linkplain Ids#isMortal mortal} id that the node could use at this point in the
   * stream. It answers with {@link ToStripe#holds}.
   *
   * @param pieceIds the most ids in one answer
   * @param gainBytes what the stripe hopes to gain if nodes let go of what no root reaches
   */
  void report(int pieceIds, long gainBytes);

  /** Answers each piece of a report with those of its ids that no root reached. It is a hint. */
  void unreachable(long[] ids);

  /** Asks for a {@link NodeReport}, with or without threads, for an operator. */
  void inspect(long ticket, boolean threads);
}
