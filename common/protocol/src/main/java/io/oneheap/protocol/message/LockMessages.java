package io.oneheap.protocol.message;

import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Want;
import java.util.List;

/** The messages about grants and recalls. */
public final class LockMessages {
  /**
   * The probe with this number plus <i>n</i> asks whether a thread has kept the lock for <i>n</i>
   * seconds. A node of release 0.3.0 answers it as any other.
   */
  public static final int FIRST_KEPT_PROBE = Integer.MAX_VALUE - 15;

  /**
   * From level 4 on, a probe with a number from this one to that is a reader's. Only a writer that
   * is inside answers it. If there is none, the node gets a read grant ahead of the queue.
   */
  public static final int FIRST_READ_PROBE = 1 << 30;

  private LockMessages() {}

  public static boolean isReadProbe(int number) {
    return number >= FIRST_READ_PROBE && number < FIRST_KEPT_PROBE;
  }

  /** From a node to a server. */
  public interface ToStripe {
    /**
     * Declares a grant that the node has. After the check-in it declares the write grant of an
     * object that the node has made and not yet told anyone of; the token is then 0.
     */
    void claim(long lock, Mode mode, long token);

    /**
     * Queues the node for a lock, or raises the mode it is queued for. It may still have a read
     * grant. Just before the grant, the stripe answers each of {@code wants} that it does not
     * follow then.
     */
    void acquire(long lock, Mode mode, List<Want> wants);

    /**
     * Comes with a look-up: the node will probably want the write lock of the value in this bucket.
     * The stripe may grant it, with the value's copy, if nobody else is using or awaiting it.
     */
    void guess(long bucket);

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
     * @param stamp the highest that the lock's holders have seen or written, apart from that batch
     * @param exposed the node's own such blocks, as in a grant
     */
    void giveBack(long lock, long token, Mode keep, long afterBatch, long stamp, Exposures exposed);

    /**
     * Precedes a return, from level 3 on. These exposed blocks wrote nothing, so no stamp covers
     * what they may have heard of. Each has its end in place of a stamp, by the node's clock.
     *
     * @param nowMicros that clock as this is sent
     */
    void silentBlocks(long lock, long nowMicros, Exposures blocks);

    /**
     * Asks whether a thread is using a lock that this node is queued for. The answer is the grant
     * or {@link ToNode#busy}, and the node stays queued either way.
     */
    void probe(long lock, int number);

    /** Answers {@link ToNode#probe} if a thread keeps the node from returning the lock. */
    void busy(long lock, long ticket);
  }

  /** From a server to a node. */
  public interface ToNode {
    /** Stands for the lock of each later grant on a connection. */
    long EVERY_LOCK = 0;

    /**
     * The token rises with every grant, across views too.
     *
     * @param stamp a thread that takes the lock must read nothing older, on any stripe
     * @param exposed the blocks that others could know were inside, by the active's {@link #time}
     */
    void grant(long lock, Mode mode, long token, long stamp, Exposures exposed);

    /**
     * Precedes a grant, and passes such blocks on. Their ends are now by the active's clock.
     *
     * @param lock or {@link #EVERY_LOCK} once a fault has lost the record of such blocks
     */
    void silentBlocks(long lock, Exposures blocks);

    /**
     * Tells how long this active has served. It comes ahead of a recall, of a grant whose lock has
     * had exposed blocks, and of an opened moment. For that, it was read as the request came.
     */
    void time(long micros);

    /** Asks for a grant back, down to {@code keep}. With WRITE it calls off earlier recalls. */
    void recall(long lock, Mode keep);

    /** Asks for a grant back once no thread wants it here. The node may ignore this. */
    void recallIfIdle(long lock);

    /** Follows a grant: its lender expects it back once it is idle. This is only a hint. */
    void lent(long lock);

    /** Asks, after a recall, whether a thread is the reason that the grant has not come back. */
    void probe(long lock, long ticket);

    /** A thread on another node was using the lock after the probe of this number was sent. */
    void busy(long lock, int number);
  }
}
