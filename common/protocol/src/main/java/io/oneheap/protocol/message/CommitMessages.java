package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Refusal;

/** The messages about batches and their results. */
public final class CommitMessages {
  private CommitMessages() {}

  /** From a node to a server. */
  public interface ToStripe {
    /**
     * Publishes a batch.
     *
     * @param number counts this incarnation's batches from 1, without gaps
     * @param confirmed the node has the results of all batches up to this number
     * @param premises the stripe refuses the batch unless they hold. They name no confirmed batch.
     * @param changes as {@code Changes} defines them
     */
    void batch(long number, long confirmed, Premises premises, Input changes);
  }

  /** From a server to a node. */
  public interface ToNode {
    /**
     * A batch is saved. The node's own batch invalidates none of its copies: each that is followed
     * is now at {@code stamp}. The objects that the batch did create are followed from now on.
     */
    void saved(long number, long stamp);

    void refused(long number, Refusal reason);
  }
}
