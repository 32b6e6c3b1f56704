package io.oneheap.node.strand;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Counts the items that one thread has taken from each unshared queue. One that it puts back is a
 * pool's resource, and no work for the next taker. Only that thread uses this.
 */
public final class Borrowings {
  private static final int MAX_QUEUES = 64;

  /** By the queue's identity hash. */
  private final Int2LongOpenHashMap counts = new Int2LongOpenHashMap(0);

  public void took(Object queue) {
    if (counts.size() > MAX_QUEUES) {
      counts.clear();
    }
    counts.addTo(System.identityHashCode(queue), 1);
  }

  /** Notes that the thread puts an item in, and returns whether that gives one back. */
  public boolean givesBack(Object queue) {
    int hash = System.identityHashCode(queue);
    boolean owes = counts.containsKey(hash);
    if (owes && counts.addTo(hash, -1) == 1) {
      counts.remove(hash);
    }
    return owes;
  }
}
