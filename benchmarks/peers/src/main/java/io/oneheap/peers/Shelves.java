package io.oneheap.peers;

import org.jspecify.annotations.Nullable;

/** Where a peer keeps the shop's serialized objects. Changes return once two servers have them. */
interface Shelves {
  /** A basket's or a train's bytes begin with its revision, and a train's free count comes next. */
  enum Kind {
    BASKET,
    PROFILE,
    TRAIN
  }

  /** In place of a cached revision: there is none. */
  long UNCACHED = -1;

  void put(Kind kind, int key, byte[] value);

  byte @Nullable [] get(Kind kind, int key);

  /** Returns whether there was such a value. */
  boolean remove(Kind kind, int key);

  /**
   * Takes a value's lock, and returns the value. That is empty if it has the cached revision, and
   * null if there is none.
   */
  byte @Nullable [] lock(Kind kind, int key, long cachedRevision);

  /** Stores the value first, unless it is null. */
  void unlock(Kind kind, int key, byte @Nullable [] value);

  int freeCount(int train);

  void addFare(int fare, long cents);

  void raiseFare(int fare, long cents);

  /** May be stale. */
  long fareCents(int fare);
}
