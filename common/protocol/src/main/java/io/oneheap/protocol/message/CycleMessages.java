package io.oneheap.protocol.message;

/**
 * The messages between stripes about one cycle of garbage collection. Stripe 0 leads it, by polling
 * every stripe through the {@link Step}s. A message about a cycle that is not running is ignored.
 */
public interface CycleMessages {
  /** What a stripe must have done before it answers a poll. */
  enum Step {
    /** Finished the last cycle. */
    READY,
    /** Begun to mark what batches change and what nodes are sent. */
    BEGIN,
    /** The same, for a cycle that goes on with an earlier one's doubts and adds none. */
    RESUME,
    /** Marked all that it knows the roots to reach, and told the owners of what that refers to. */
    ROOTED,
    /** The same for what nodes hold. */
    HELD,
    /** Saved its doubt of everything else. */
    DOUBT,
    /** Given the moments from before the cycle time to end, and then ended them. */
    WAIT,
    /** Saved that its doubts stand, and given expired nodes up to a second more to rejoin. */
    GRACE,
    /** Saved its promise to hide what it doubts until it hears the verdict. */
    PROMISE,
    /** Only the leader takes this step: it logs the verdict. */
    CONDEMN
  }

  /** Asks the leader to start a cycle. */
  void wantCycle();

  void poll(long cycle, Step step);

  /**
   * Answers a poll.
   *
   * @param marks a count that rises whenever the stripe finds something to be live
   * @param isHeldUp whether an expired node may yet come back for something that is doubted
   * @param doubtsStand whether no member can hold anything that is doubted
   */
  void polled(long cycle, long marks, boolean hasDoubts, boolean isHeldUp, boolean doubtsStand);

  /** Gives a cycle up, because a message may have been lost. */
  void abandon(long cycle);

  /** Names live objects of the receiver. With {@code held}, the roots need not reach them. */
  void keep(long cycle, boolean held, long[] ids);

  /** Asks which of the receiver's maps are live. The answer also confirms every earlier message. */
  void askMaps(long cycle, long[] maps);

  void liveMaps(long cycle, long[] maps);

  /** Asks the leader for {@link #verdict}. */
  void askVerdict(long cycle);

  /**
   * Ends a cycle. With {@code condemns}, the leader has saved that all which is doubted is gone.
   */
  void verdict(long cycle, boolean condemns);
}
