package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Tenures;

/**
 * The messages about moving partitions from one stripe, the <i>source</i>, to another, the
 * <i>target</i>.
 */
public final class MoveMessages {
  private MoveMessages() {}

  /** From a node to a server. */
  public interface ToStripe {
    /**
     * Goes just ahead of a check-in, once the node knows of a move. The active takes the check-in
     * only if they agree on its partitions and their tenures, and otherwise answers {@link
     * ToNode#moved}.
     */
    void believes(Tenures tenures);

    /** Answers {@link ToNode#holdCalls}, once the node has no call without an answer. */
    void callsEnded(long tenure);

    /** Answers {@link ToNode#holdBatches}, once every stripe is through with each such batch. */
    void batchesEnded(long tenure);
  }

  /** From a server to a node. */
  public interface ToNode {
    /** Goes just ahead of each role, once the server knows of a move. */
    void tenures(Tenures tenures);

    /** The source tries to end a move, at this tenure. The node must make no more calls. */
    void holdCalls(long tenure);

    /** No node has a call under way. Now it must publish nothing that this stripe takes part in. */
    void holdBatches(long tenure, int target);

    /** The source has given that try up, so the node may go on. */
    void goOn();

    /** The stripe has other partitions than the node believes, and closes the connection. */
    void moved(Tenures tenures);
  }

  /** From one stripe's active to another's. The source numbers its moves. */
  public interface ToPeer {
    /** Shows the sender's saved table, and may ask for the receiver's. */
    void compare(Tenures tenures, boolean wantsAnswer);

    /**
     * Proposes a move, and then keeps saying how it stands. The answer is {@link #copied}.
     *
     * @param storeBytes the room that the partitions take
     * @param sentBytes how much of the move's stream has been sent
     * @param pastFrom 0, or the stamp after which the stream has every change by itself
     */
    void propose(long move, Partitions partitions, long storeBytes, long sentBytes, long pastFrom);

    /** Carries the next bytes of the move's stream, which start at an offset in it. */
    void carry(long move, long offset, Input bytes);

    /**
     * Says how much of the stream the target has saved.
     *
     * @param isSet whether its moments from before {@code pastFrom} have ended, and all its nodes
     *     are connected
     * @param nodes a digest of those nodes
     */
    void copied(long move, long savedBytes, boolean isSet, long nodes);

    /** Says that the stream is whole at this length. The answer is {@link #ready}. */
    void finish(long move, long sentBytes, long tenure);

    /**
     * The target has saved, by this stamp, that it takes the partitions if it hears of the tenure.
     */
    void ready(long move, long tenure, long stamp);

    /**
     * The source is logging the move at this tenure, and one node has just these of its locks. It
     * is sent from the third level on, and may be lost.
     *
     * @param node what that node's incarnations have in common
     */
    void movedGrants(long move, long tenure, long node, Input grants);

    /** The target cannot go on. The answer is {@link #ended}. */
    void refuse(long move, boolean isFull, String reason);

    /** The move is over for good. The table shows whether it took place. */
    void ended(long move, Tenures tenures);
  }
}
