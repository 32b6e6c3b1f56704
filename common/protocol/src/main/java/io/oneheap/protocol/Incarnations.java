package io.oneheap.protocol;

/**
 * A node has a random id on each stripe, and a new one after each expiry. They all share their
 * first half, by which an operator can tell that they are one node's.
 */
public final class Incarnations {
  private static final long SHARED = -1L << Integer.SIZE;

  private Incarnations() {}

  /** Returns another id for the node that has {@code id}. */
  public static long another(long id, long random) {
    return node(id) | (random & ~SHARED);
  }

  /** Returns what all of a node's ids have in common. */
  public static long node(long id) {
    return id & SHARED;
  }
}
