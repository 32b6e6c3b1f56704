package io.oneheap.stripe.copies;

import io.oneheap.protocol.Ids;
import io.oneheap.store.index.IdTable;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * For each object, the numbers of the connections that follow it.
 *
 * <p>Objects that were shared together have consecutive serial numbers, and travel together. So the
 * table is keyed by {@linkplain Ids#run runs}, and an entry is a connection's number with a bit for
 * each object of the run. Following a whole graph then costs one or two cache misses.
 */
final class Followers {

  private static final long EVERY_OBJECT = Integer.toUnsignedLong(-1);

  /** Hears a pair of object and follower. It must not use the table. */
  interface Pairs {
    void accept(long id, int number);
  }

  private final RunEntries runs = new RunEntries();
  private int nextSweep;
  private long size;

  /** Keeps the compiler from dropping the loads that {@link #warm} exists for. */
  @SuppressWarnings("unused")
  private long warmed;

  /** Returns how many pairs of object and follower there are. */
  long size() {
    return size;
  }

  /** Returns about how much Java heap the entries take. */
  long bytes() {
    return runs.bytes();
  }

  /** Brings these objects' entries into the processor's cache, so that the misses overlap. */
  void warm(LongList ids) {
    warmed = runs.warm(ids);
  }

  /** See {@link IdTable#warm}. */
  long warm(long id) {
    return runs.warm(id);
  }

  boolean contains(long id, int number) {
    int at = indexOf(id, number);
    return at >= 0 && (runs.get(at) & bit(id)) != 0;
  }

  boolean hasOthers(long id, int number) {
    for (int at = runs.seek(id) - 1; at >= 0; at--) {
      long entry = runs.get(at);
      if (number(entry) != number && (entry & bit(id)) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the pair is new. */
  boolean add(long id, int number) {
    int at = indexOf(id, number);
    if (at < 0) {
      runs.add((long) number << Integer.SIZE | bit(id));
    } else if ((runs.get(at) & bit(id)) == 0) {
      runs.set(at, runs.get(at) | bit(id));
    } else {
      return false;
    }
    size++;
    return true;
  }

  /** Adds the objects of a run that have these bits, and returns how many pairs are new. */
  int addAll(long run, long bits, int number) {
    int at = indexOf(run, number);
    int added = Long.bitCount(at < 0 ? bits : bits & ~runs.get(at));
    if (at < 0) {
      runs.add((long) number << Integer.SIZE | bits);
    } else {
      runs.set(at, runs.get(at) | bits);
    }
    size += added;
    return added;
  }

  /** Does {@link #addAll} with no search, for a number that follows nothing of the run. */
  int addFirst(long run, long bits, int number) {
    runs.seek(run);
    runs.add((long) number << Integer.SIZE | bits);
    size += Long.bitCount(bits);
    return Long.bitCount(bits);
  }

  /** Reports an object's followers. {@code action} must not use the table. */
  void forEach(long id, IntConsumer action) {
    for (int at = runs.seek(id) - 1; at >= 0; at--) {
      if ((runs.get(at) & bit(id)) != 0) {
        action.accept(number(runs.get(at)));
      }
    }
  }

  /** Returns whether the pair was there. */
  boolean remove(long id, int number) {
    int at = indexOf(id, number);
    return at >= 0 && clear(at, bit(id));
  }

  /**
   * Removes all of an object's followers but {@code kept}. Reports each, and whether any was.
   * {@code removed} must not use the table.
   */
  boolean removeOthers(long id, int kept, IntConsumer removed) {
    long before = size;
    for (int at = runs.seek(id) - 1; at >= 0; at--) {
      int number = number(runs.get(at));
      if (number != kept && clear(at, bit(id))) {
        removed.accept(number);
      }
    }
    return size < before;
  }

  /** Removes the matching numbers from one slice; successive calls go round them all. */
  void sweepNextSlice(IntPredicate matches) {
    for (long run : runsOfNextSlice()) {
      for (int at = runs.seek(run) - 1; at >= 0; at--) {
        if (matches.test(number(runs.get(at)))) {
          clear(at, EVERY_OBJECT);
        }
      }
    }
  }

  /** Removes and reports every pair in one slice; successive calls go round them all. */
  void emptyNextSlice(Pairs removed) {
    for (long run : runsOfNextSlice()) {
      for (int at = runs.seek(run) - 1; at >= 0; at--) {
        long entry = runs.get(at);
        Ids.forEachInRun(run, entry, id -> removed.accept(id, number(entry)));
        clear(at, EVERY_OBJECT);
      }
    }
  }

  private long[] runsOfNextSlice() {
    nextSweep = (nextSweep + 1) % IdTable.SLICES;
    return runs.runsInSlice(nextSweep);
  }

  /** Returns whether an entry had any of these bits. One that has none left is removed. */
  private boolean clear(int at, long bits) {
    long entry = runs.get(at);
    size -= Long.bitCount(entry & bits);
    if ((int) (entry & ~bits) == 0) {
      runs.remove(at);
    } else {
      runs.set(at, entry & ~bits);
    }
    return (entry & bits) != 0;
  }

  /** Goes to an id's run, and returns where a number's entry is there, or -1. */
  private int indexOf(long id, int number) {
    int at = runs.seek(id) - 1;
    while (at >= 0 && number(runs.get(at)) != number) {
      at--;
    }
    return at;
  }

  private static long bit(long id) {
    return 1L << Ids.placeInRun(id);
  }

  private static int number(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }
}
