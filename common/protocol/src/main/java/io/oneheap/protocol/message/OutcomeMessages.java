package io.oneheap.protocol.message;

import io.oneheap.protocol.Part;
import io.oneheap.protocol.Participant;

/** The messages by which stripes find out what became of a batch, without its writer. */
public interface OutcomeMessages {
  /**
   * Asks about the receiver's part of a batch. It answers once a mirror has confirmed its view.
   *
   * @param bars whether the receiver must first save that it refuses the part, if it lacks it
   */
  void ask(Participant asker, Participant asked, boolean bars);

  /** The sender's part is prepared, and undecided. */
  void voted(Participant asker, long vote);

  /**
   * The sender's part is not undecided, and never will be.
   *
   * @param stamp the batch's; or {@link Part#ABORTED}, also for a commit that the sender forgot
   *     because no participant was undecided
   */
  void settled(Participant asker, long stamp);
}
