package io.oneheap.node.strand;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * The latest runnable items that one thread has taken from unshared queues. One that it puts back
 * is a pool's resource, and no task for the next taker. Only that thread uses this.
 */
public final class Borrowings {
  private static final int MAX_ITEMS = 64;

  /** Pairs of identity hashes, oldest first. */
  private final LongLinkedOpenHashSet taken = new LongLinkedOpenHashSet(0);

  public void took(Object source, Object item) {
    if (taken.size() == MAX_ITEMS) {
      taken.removeFirstLong();
    }
    taken.addAndMoveToLast(keyOf(source, item));
  }

  public boolean hasTaken(Object source, Object item) {
    return !taken.isEmpty() && taken.contains(keyOf(source, item));
  }

  private static long keyOf(Object source, Object item) {
    return (long) System.identityHashCode(source) << Integer.SIZE
        | Integer.toUnsignedLong(System.identityHashCode(item));
  }
}
