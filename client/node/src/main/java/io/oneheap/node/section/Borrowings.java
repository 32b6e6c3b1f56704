package io.oneheap.node.section;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The latest items and permits that one thread has taken from unshared queues and semaphores. If it
 * gives one back, that source is a pool. Only that thread uses this, unless a member says
 * otherwise.
 */
public final class Borrowings {
  private static final int MAX_ITEMS = 64;

  /** Pairs of identity hashes, oldest first. */
  private final LongLinkedOpenHashSet taken = new LongLinkedOpenHashSet(0);

  /** The source at which the thread is waiting. Any thread may read this. */
  private volatile @Nullable Object awaited;

  /** Begins a wait to take from a source. Returns what to run when that ends. */
  public Runnable await(Object source) {
    awaited = source;
    return () -> awaited = null;
  }

  public void took(Object source, Object item) {
    if (taken.size() == MAX_ITEMS) {
      taken.removeFirstLong();
    }
    taken.addAndMoveToLast(keyOf(source, item));
  }

  public boolean hasTaken(Object source, Object item) {
    return !taken.isEmpty() && taken.contains(keyOf(source, item));
  }

  /** Returns whether another thread is waiting at a source from which this one has taken. */
  public boolean mayHoldUp(Borrowings other) {
    Object source = other.awaited;
    return source != null
        && taken
            .longStream()
            .anyMatch(key -> key >> Integer.SIZE == System.identityHashCode(source));
  }

  private static long keyOf(Object source, Object item) {
    return (long) System.identityHashCode(source) << Integer.SIZE
        | Integer.toUnsignedLong(System.identityHashCode(item));
  }
}
