package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Origin;
import io.oneheap.protocol.Shipment;
import io.oneheap.protocol.Want;
import java.util.List;

/** The messages about calls, delegated or shipped, and their answers. */
public final class DelegationMessages {
  private DelegationMessages() {}

  /** From a node to a server. */
  public interface ToStripe {
    /**
     * Asks for a delegated call to be run by the node that has the lock. It is sent once only.
     *
     * @param number rises with each of this node's calls
     * @param parcel as {@code Answers} defines it
     */
    void call(long lock, long number, Origin origin, Input parcel);

    /**
     * Offers a section. If its lock is hot, this is a {@link #call}. If not, it is a request for
     * the write grant, with {@code wants}, and the answer is {@link ToNode#queued}.
     */
    void offer(long lock, long number, List<Want> wants, Shipment shipment, Input parcel);

    /**
     * Answers a call that has had no effect, and that this node will not run again. Nothing is
     * saved: if the reply is lost, the call is declined.
     *
     * @param stamp the floor of its body, or {@code Answers.ONLY_WAITED} with an empty parcel
     */
    void reply(long caller, long number, long stamp, Input parcel);

    /**
     * Declines a call unless it has an answer. Either way, the caller is told the answer that is
     * saved. A node does this for a call that it will not run, and after a check-in for its own.
     */
    void decline(long caller, long number);

    /**
     * Asks for one of this node's calls to be handed back, unless it has begun. From level 4 on.
     */
    void takeBack(long number);

    /**
     * Follows a welcome: this node was serving a crowd's calls on a lock, and had better go on.
     * From level 4 on.
     */
    void serves(long lock);

    /** Answers a {@link ToNode#handBack} that has come too late. */
    void keepCall(long caller, long number);

    /**
     * Says that the node has the answer to each of its calls up to a number, except {@code open}.
     */
    void confirmCalls(long through, long[] open);

    /** Asks for the answer to a call that was {@linkplain ToNode#claimed claimed} at an expiry. */
    void askAnswer(long incarnation, long number);

    /** Does {@link #confirmCalls} for an incarnation that has expired. From level 3 on. */
    void confirmFormerCalls(long incarnation, long through, long[] open);

    /** Asks for the {@link ToNode#callFates} of calls that this node has run. From level 3 on. */
    void askCallFates(long caller, long[] numbers);
  }

  /** From a server to a node. */
  public interface ToNode {
    /** Asks the node to run another's call, or its own, and to answer it in a batch. */
    void serve(long lock, long caller, long number, Origin origin, Input parcel);

    /** Does {@link #serve} for an offer. Copies of what it needs follow, where they are small. */
    void serveShipped(long lock, long caller, long number, Shipment shipment, Input parcel);

    /** Passes on a {@link ToStripe#takeBack} to the node that was asked to serve the call. */
    void handBack(long lock, long caller, long number);

    /** Passes on a {@link ToStripe#keepCall} to the caller. */
    void begun(long number);

    /** Declines an offer that no node has seen. The node is now queued for the lock. */
    void queued(long number);

    /**
     * Answers a speculation that will be refused: the lock's sections are shipped for this long.
     */
    void rest(long lock, long nanos);

    /**
     * Gives a call's only answer, after the invalidations that it caused. It may come more than
     * once. An expiry follows all the answers, and the calls that are then left never take effect,
     * unless they are {@link #claimed}.
     *
     * @param stamp at or above all that the body has seen or saved. This stripe may not have saved
     *     it. If a run has saved the answer, it is exactly that run's. A decline has {@code
     *     Answers.ONLY_WAITED} if its call was not at fault.
     */
    void answered(long number, long stamp, Input parcel);

    /**
     * Comes before {@link SessionMessages.ToNode#expired} if the stripe has dropped answers that
     * were not confirmed.
     */
    void answersForgotten();

    /**
     * Comes before an expiry, for each call whose run over several stripes is undecided. The node's
     * next incarnation must {@linkplain ToStripe#askAnswer ask} for the answer.
     */
    void claimed(long number);

    /** The stripe has dropped the answer that the node has asked for. */
    void answerForgotten(long number);

    /**
     * Says what has become of calls. It leaves out those that may yet be answered or confirmed.
     *
     * @param done those that are confirmed or forgotten, or never take effect
     * @param orphaned those that took effect, and whose caller has expired without confirming them
     */
    void callFates(long caller, long[] done, long[] orphaned);
  }
}
