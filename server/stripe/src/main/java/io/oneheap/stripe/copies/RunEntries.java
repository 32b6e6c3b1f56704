package io.oneheap.stripe.copies;

import io.oneheap.protocol.Ids;
import io.oneheap.store.index.IdTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/**
 * For each {@linkplain Ids#run run} of ids, a list of positive entries. The first few lie next to
 * the key, so most look-ups cost one cache miss.
 *
 * <p>It is a cursor: {@link #seek} chooses the run that the other methods work on.
 */
final class RunEntries {
  private static final int INLINE = 3;

  /** A key is a run with a bit that none has, so that it is never 0. */
  private static final long IN_USE = Ids.of(1, 0);

  /** What a run takes at the table's average load, and what a spilled array takes when empty. */
  private static final int RUN_BYTES = 64;

  private static final long[] UNUSED = {};

  /**
   * A run's entries, which zeros follow. If they have not fitted, it has minus the number of their
   * array in {@link #spilled}, and then their count.
   */
  private final IdTable table = new IdTable(INLINE, 0);

  private final long[] warming = new long[256];
  private long[][] spilled = {UNUSED};
  private final IntArrayList freeSpills = new IntArrayList();
  private int lastSpill;
  private long spilledBytes;

  // The run at hand. These are no references, since the JVM's collector makes storing those slow.
  private long key;
  private long place;
  private int spill;
  private int count;

  /** Returns about how much Java heap this takes. */
  long bytes() {
    return table.size() * RUN_BYTES + spilledBytes;
  }

  /** See {@link IdTable#warm}. */
  long warm(long id) {
    return table.warm(Ids.run(id) | IN_USE);
  }

  /** Does that for the first few hundred runs of these ids. */
  long warm(LongList ids) {
    int runs = 0;
    for (int i = 0; i < ids.size() && runs < warming.length; i++) {
      warming[runs] = Ids.run(ids.getLong(i)) | IN_USE;
      runs += runs > 0 && warming[runs] == warming[runs - 1] ? 0 : 1;
    }
    return table.warmAll(warming, runs);
  }

  /** Goes to an id's run, and returns how many entries it has. */
  int seek(long id) {
    long wanted = Ids.run(id) | IN_USE;
    if (wanted != key) {
      locate(wanted);
    }
    return count;
  }

  private void locate(long wanted) {
    key = wanted;
    place = table.find(key);
    spill = place == IdTable.NOWHERE ? 0 : (int) Math.max(0, -table.numberAt(place, 0));
    if (place == IdTable.NOWHERE) {
      count = 0;
    } else if (spill != 0) {
      count = (int) table.numberAt(place, 1);
    } else {
      count = 1 + Long.signum(table.numberAt(place, 1)) + Long.signum(table.numberAt(place, 2));
    }
  }

  long get(int index) {
    return spill == 0 ? table.numberAt(place, index) : spilled[spill][index];
  }

  void set(int index, long entry) {
    if (spill == 0) {
      table.setNumberAt(place, index, entry);
    } else {
      spilled[spill][index] = entry;
    }
  }

  void add(long entry) {
    if (count == 0) {
      place = table.findOrAdd(key);
    } else if (count == (spill == 0 ? INLINE : spilled[spill].length)) {
      spillMore();
    }
    set(count, entry);
    setCount(count + 1);
  }

  private void spillMore() {
    long[] larger = new long[2 * count];
    for (int index = 0; index < count; index++) {
      larger[index] = get(index);
    }
    spilledBytes += bytesOf(larger) - (spill == 0 ? 0 : bytesOf(spilled[spill]));
    if (spill == 0) {
      spill = freeSpills.isEmpty() ? ++lastSpill : freeSpills.popInt();
      spilled = spill < spilled.length ? spilled : Arrays.copyOf(spilled, 2 * spill);
      table.setNumberAt(place, 0, -spill);
    }
    spilled[spill] = larger;
  }

  /** Moves the last entry into this one's place. */
  void remove(int index) {
    set(index, get(count - 1));
    set(count - 1, 0);
    setCount(count - 1);
    if (count == 0) {
      table.removeAt(place);
      if (spill != 0) {
        spilledBytes -= bytesOf(spilled[spill]);
        spilled[spill] = UNUSED;
        freeSpills.push(spill);
        spill = 0;
      }
    }
  }

  private void setCount(int entries) {
    count = entries;
    if (spill != 0) {
      table.setNumberAt(place, 1, entries);
    }
  }

  /** See {@link IdTable#idsInSlice}. */
  long[] runsInSlice(int slice) {
    return Arrays.stream(table.idsInSlice(slice)).map(run -> run & ~IN_USE).toArray();
  }

  private static long bytesOf(long[] array) {
    return RUN_BYTES + (long) Long.BYTES * array.length;
  }
}
