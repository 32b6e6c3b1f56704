package io.oneheap.stripe.copies;

import io.oneheap.protocol.Ids;
import it.unimi.dsi.fastutil.longs.LongList;

/** For some objects, a lock. The front and the back each have one, as {@link Covers} says. */
public final class CoverTable {
  public static final long NO_LOCK = 0;

  /** A run's entries are pairs: a lock, and a bit for each object of the run that it covers. */
  private final RunEntries runs = new RunEntries();

  /** Keeps the compiler from dropping the loads that {@link #warm} exists for. */
  @SuppressWarnings("unused")
  private long warmed;

  long bytes() {
    return runs.bytes();
  }

  public boolean isEmpty() {
    return runs.bytes() == 0;
  }

  /** Brings these objects' entries into the processor's cache, so that the misses overlap. */
  void warm(LongList ids) {
    warmed = runs.warm(ids);
  }

  /** Returns an object's lock, or {@link #NO_LOCK}. */
  public long get(long id) {
    int at = indexOf(id);
    return at < 0 ? NO_LOCK : runs.get(at);
  }

  /** Gives a lock to those objects of a run that have these bits and no other. Returns theirs. */
  long addFree(long run, long bits, long lock) {
    long free = bits;
    for (int at = runs.seek(run) - 2; at >= 0; at -= 2) {
      free &= runs.get(at) == lock ? -1 : ~runs.get(at + 1);
    }
    if (free != 0) {
      addAll(run, free, lock);
    }
    return free;
  }

  void put(long id, long lock) {
    remove(id);
    addAll(id, bit(id), lock);
  }

  /** Gives a lock to the objects of a run that have these bits, and no other lock. */
  private void addAll(long inRun, long bits, long lock) {
    int at = runs.seek(inRun) - 2;
    while (at >= 0 && runs.get(at) != lock) {
      at -= 2;
    }
    if (at < 0) {
      runs.add(lock);
      runs.add(bits);
    } else {
      runs.set(at + 1, runs.get(at + 1) | bits);
    }
  }

  public void remove(long id) {
    int at = indexOf(id);
    if (at >= 0 && runs.get(at + 1) == bit(id)) {
      runs.remove(at + 1);
      runs.remove(at);
    } else if (at >= 0) {
      runs.set(at + 1, runs.get(at + 1) & ~bit(id));
    }
  }

  /** Goes to an id's run, and returns where its pair begins, or a negative number. */
  private int indexOf(long id) {
    int at = runs.seek(id) - 2;
    while (at >= 0 && (runs.get(at + 1) & bit(id)) == 0) {
      at -= 2;
    }
    return at;
  }

  private static long bit(long id) {
    return 1L << Ids.placeInRun(id);
  }
}
