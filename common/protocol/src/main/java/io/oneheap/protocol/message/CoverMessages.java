package io.oneheap.protocol.message;

import io.oneheap.protocol.net.Topology;

/**
 * The messages about covers, which only a heap of several stripes uses. A lock <i>covers</i> an
 * object if the active logs no change to it that is not made under that lock. So a node that has
 * the lock's grant knows that its copy is the latest, without hearing from the stripe.
 *
 * <p>An object is <i>calm</i> if the active announces its next change {@link #CALM_NANOS} ahead. So
 * any node's copy is good for that long after what the node has heard from the stripe.
 */
public final class CoverMessages {
  /** The most objects that one message may name. */
  public static final int MAX_OBJECTS = 256;

  /** How long a change to a calm object waits. A busy node hears from each stripe more often. */
  public static final long CALM_NANOS = 20_000_000;

  /** The same among many nodes, each of which hears from a stripe less often. */
  public static final long LONG_CALM_NANOS = 80_000_000;

  private CoverMessages() {}

  /** Returns how far the date takes stamps in some time. */
  public static long stampsIn(long nanos) {
    return nanos / 1000 * Topology.MAX_STRIPES;
  }

  /** What a node sends. */
  public interface ToStripe {
    /** Proposes that a lock cover some objects of its partition. */
    void cover(long lock, long[] ids);

    /** Answers a recall. Like any message, it follows the node's highest stamp. */
    void coversReturned(long ticket);

    /** Says that a read of an old, followed copy has had to wait for the stripe to catch up. */
    void waitedFor(long id);

    /** Announces a change to a calm object, so that its batch need not wait at the stripe. */
    void willChange(long id);
  }

  /** What the active sends. */
  public interface ToNode {
    /** A lock covers these objects, for as long as the node's copies stay followed. */
    void covered(long lock, long[] ids);

    /** No lock covers this object any longer. */
    void uncovered(long id);

    /** Asks the node to show that it has heard all that came before. */
    void recallCovers(long ticket);

    /**
     * Covers count up to this stamp. An active that cannot hear from the node goes past it, and so
     * does every later one.
     */
    void coverLimit(long stamp);

    /** An object is calm, for as long as the node's copy stays followed, and up to the limit. */
    void calm(long id);

    /** It is calm no longer. Its next change is stamped above all that it has vouched for. */
    void calmEnds(long id);

    /** From here on in this connection, each end is announced {@link #LONG_CALM_NANOS} ahead. */
    void calmIsLong();
  }
}
