package io.oneheap.node.strand;

/**
 * One stretch of a thread's unshared locks, as the tasks that it has handed over meanwhile hold it.
 * The thread may be waiting for them, so all their reads and writes count as one thread's, until it
 * lets go.
 */
public final class LentLocks implements UnsharedLocks.Held {
  final SeenPlaces places;

  /** Has the node date changes for these reads, also while no reader is at work. */
  final EarlyReads keeper = new EarlyReads();

  private final long stretch;

  LentLocks(UnsharedLocks owner, SeenPlaces places) {
    this.places = places;
    keeper.locks = owner;
    stretch = owner.stretch;
  }

  /** Follows the first read of any of those threads. Call it under the node's mutex. */
  EarlyReads keeperFrom(long now) {
    if (!keeper.isListed) {
      keeper.begin(now, stretch, places);
    }
    return keeper;
  }

  @Override
  public Object lock() {
    return this;
  }

  @Override
  public boolean isLeft() {
    return keeper.locks.stretch != stretch || !keeper.locks.any();
  }
}
