package io.oneheap.protocol.message;

/**
 * The messages about covers, which only a heap of several stripes uses. A lock <i>covers</i> an
 * object if the active logs no change to it that is not made under that lock. So a node that has
 * the lock's grant knows that its copy is the latest, without hearing from the stripe.
 */
public final class CoverMessages {
  /** The most objects that one message may name. */
  public static final int MAX_OBJECTS = 256;

  private CoverMessages() {}

  /** What a node sends. */
  public interface ToStripe {
    /** Proposes that a lock cover some objects of its partition. */
    void cover(long lock, long[] ids);

    /** Answers a recall. Like any message, it follows the node's highest stamp. */
    void coversReturned(long ticket);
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
  }
}
