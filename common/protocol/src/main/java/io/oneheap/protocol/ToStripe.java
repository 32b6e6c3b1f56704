package io.oneheap.protocol;

import java.util.List;

/**
 * What a node says to a server. On a connection that has not checked in, it may only {@link #ping}.
 *
 * <p>A check-in is {@link #checkIn}, a {@link #claim} for every grant, every unacknowledged {@link
 * #batch} in order, and {@link #checkedIn}. The node sends these, and goes on, without waiting for
 * the welcome. It checks in once at most on a connection.
 */
public interface ToStripe {
  /** Asks for the server's {@link Role}, and shows that the node can reach it. */
  void ping();

  void checkIn(CheckIn checkIn);

  /**
   * Declares a grant that the node has. After the check-in it declares the write grant of an object
   * that the node has made and not yet told anyone of; the token is then 0.
   */
  void claim(long lock, Mode mode, long token);

  /** Ends the check-in. Grants that it did not claim are taken back once its batches are saved. */
  void checkedIn();

  /**
   * Publishes a batch.
   *
   * @param number counts this incarnation's batches from 1, without gaps
   * @param confirmed the node has the results of all batches up to this number
   * @param premises the stripe refuses the batch unless they hold. They name no confirmed batch.
   * @param changes as {@link Changes} defines them
   */
  void batch(long number, long confirmed, Premises premises, Input changes);

  /**
   * Queues the node for a lock, or raises the mode it is queued for. It may still have a read
   * grant. Just before the grant, the stripe answers each of {@code wants} that it does not follow
   * then.
   */
  void acquire(long lock, Mode mode, List<Want> wants);

  /**
   * Says that the section which holds a lock is publishing part of its work, at this place in the
   * program. An empty place says that the section has ended. A check-in repeats the open ones.
   */
  void partlySaved(long lock, String site);

  /** Takes the node out of a lock's queue. A grant may cross this. */
  void withdraw(long lock);

  /**
   * Comes before a return: the node would like the write grant again after its next holder, with
   * {@code wants} as in {@link #acquire}. The stripe may ignore this.
   */
  void lend(long lock, List<Want> wants);

  /**
   * Gives up a grant down to {@code keep}, unless the stripe has since granted another token.
   *
   * @param afterBatch the lock passes on only once this batch's result is saved; 0 for none
   */
  void giveBack(long lock, long token, Mode keep, long afterBatch);

  /**
   * Asks whether a thread is using a lock that this node is queued for. The answer is the grant or
   * {@link ToNode#busy}, and the node stays queued either way.
   */
  void probe(long lock, int number);

  /** Answers {@link ToNode#probe} if a thread keeps the node from returning the lock. */
  void busy(long lock, long ticket);

  /**
   * Asks for a delegated call to be run by the node that has the lock. It is sent once only.
   *
   * @param number rises with each of this node's calls
   * @param parcel as {@link Answers} defines it
   */
  void call(long lock, long number, Input parcel);

  /**
   * Declines a call unless it has an answer. Either way, the caller is told the answer that is
   * saved. A node does this for a call that it will not run, and after a check-in for its own.
   */
  void decline(long caller, long number);

  /** Says that the node has the answer to each of its calls up to a number, except {@code open}. */
  void confirmCalls(long through, long[] open);

  /** Asks for copies. The stripe answers and follows every one. */
  void fetch(List<Want> wants);

  /**
   * Asks that each of the next few invalidations of a followed copy be followed by the new version,
   * as if the node had fetched it. The stripe may ignore this.
   */
  void subscribe(long id, int changes);

  /** Says that a thread sleeps until this copy's next invalidation, which should not be delayed. */
  void await(long id);

  /**
   * Asks not to be followed on these objects. The stripe invalidates each that it followed, which
   * also covers a copy that crossed this message.
   */
  void drop(long[] ids);

  /** Asks for up to {@code limit} of a map's buckets, in id order, above {@code afterBucket}. */
  void scan(long request, long map, long afterBucket, int limit);

  /** Asks how far the saved state has come. The stripe keeps nothing for the moment. */
  void openMoment(long moment);

  /** Asks for objects as they were at a stamp. The answers carry the moment's number. */
  void fetchAt(long moment, long stamp, long[] ids);

  /** A {@link #scan} as of a stamp. */
  void scanAt(long moment, long stamp, long request, long map, long afterBucket, int limit);

  /** Gives a piece of a {@link ToNode#report}. The next waits for {@link ToNode#unreachable}. */
  void holds(long[] ids, boolean more);

  /** Answers {@link ToNode#inspect} with a {@link NodeReport}. */
  void inspected(long ticket, Input report);

  /** Asks to extend the lease. The stripe echoes {@code sentAt} and never reads it. */
  void renew(long sentAt);

  /** Ends the incarnation at once. The stripe answers as for any expiry. */
  void leave();
}
