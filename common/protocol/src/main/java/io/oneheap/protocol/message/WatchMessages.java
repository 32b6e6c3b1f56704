package io.oneheap.protocol.message;

/** The messages that tell a node of changes to objects, whether or not it caches them. */
public final class WatchMessages {
  /** In place of a stamp, for a concurrent map. Its entries have no stamp in common. */
  public static final long ENTRIES = -1;

  private WatchMessages() {}

  /** From a node to a server. */
  public interface ToStripe {
    /**
     * Asks for one {@link ToNode#changed}, once an object has a saved change above this stamp. With
     * {@link #ENTRIES}, that is once one of a map's entries on this stripe has changed since the
     * last answer. The first such answer on a connection comes at once.
     */
    void watch(long id, long stamp);

    /** Lets the stripe forget a watch. */
    void unwatch(long id);
  }

  /** From a server to a node. */
  public interface ToNode {
    /**
     * Answers a watch with the object's stamp, behind the change's invalidations and result. A
     * stripe that has no room for the watch answers at once.
     */
    void changed(long id, long stamp);
  }
}
