package io.oneheap.protocol;

import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Gathers the copies that a node keeps, {@linkplain Ids#run run} by run, so that a session of many
 * objects takes one or two entries. A run may have several.
 */
public final class KeptRuns {
  // An entry is a run, a bit for each of its objects that is kept, and the lock that covers those.
  public static final int RUN = 0;
  public static final int OBJECTS = 1;
  public static final int LOCK = 2;
  public static final int ENTRY_NUMBERS = 3;

  public static final long NO_LOCK = 0;

  /** The active loads a message's entries into the processor's cache together. */
  private static final int MAX_ENTRIES = 128;

  private final Consumer<long[]> send;
  private final long[] entries = new long[MAX_ENTRIES * ENTRY_NUMBERS];
  private int end;
  private int count;

  /** {@code send} takes each message's entries. */
  public KeptRuns(Consumer<long[]> send) {
    this.send = send;
  }

  /** Orders some ids so that each run's are in a row. They then take the fewest entries. */
  public static void sortByRun(long[] ids, int from, int to) {
    int belowSerial = Long.numberOfTrailingZeros(Ids.of(1, 0));
    for (int i = from; i < to; i++) {
      ids[i] = Long.rotateRight(ids[i], belowSerial);
    }
    Arrays.sort(ids, from, to);
    for (int i = from; i < to; i++) {
      ids[i] = Long.rotateLeft(ids[i], belowSerial);
    }
  }

  /** Returns how many entries there have been. */
  public int count() {
    return count;
  }

  /** The node must have claimed the write grant of the lock, if there is one. */
  public void add(long id, long lock) {
    int last = end - ENTRY_NUMBERS;
    if (last < 0 || entries[last + RUN] != Ids.run(id) || entries[last + LOCK] != lock) {
      if (end == entries.length) {
        flush();
      }
      last = end;
      end += ENTRY_NUMBERS;
      count++;
      entries[last + RUN] = Ids.run(id);
      entries[last + OBJECTS] = 0;
      entries[last + LOCK] = lock;
    }
    entries[last + OBJECTS] |= 1L << Ids.placeInRun(id);
  }

  public void flush() {
    if (end > 0) {
      send.accept(Arrays.copyOf(entries, end));
      end = 0;
    }
  }

  /**
   * Writes for each entry its first object, the bits of those that follow, and any lock as a
   * difference. The first object's own bit says whether there is a lock.
   */
  public static void write(Output out, long[] entries) {
    out.writeVar(entries.length / ENTRY_NUMBERS);
    for (int at = 0; at < entries.length; at += ENTRY_NUMBERS) {
      int place = Long.numberOfTrailingZeros(entries[at + OBJECTS]);
      long first = entries[at + RUN] + Ids.of(place, 0);
      long bits = entries[at + OBJECTS] >>> place;
      if (entries[at + LOCK] == NO_LOCK) {
        out.writeVar(first).writeVar(bits - 1);
      } else {
        out.writeVar(first).writeVar(bits).writeSigned(entries[at + LOCK] - first);
      }
    }
  }

  public static long[] read(Input in) {
    long[] entries = new long[in.readCount(MAX_ENTRIES) * ENTRY_NUMBERS];
    for (int at = 0; at < entries.length; at += ENTRY_NUMBERS) {
      long first = Ids.read(in);
      long bits = in.readVar();
      if (bits >>> (Ids.RUN_LENGTH - Ids.placeInRun(first)) != 0) {
        throw new MalformedException("the objects after " + first + " are not all in its run");
      }
      entries[at + RUN] = Ids.run(first);
      entries[at + OBJECTS] = (bits | 1) << Ids.placeInRun(first);
      entries[at + LOCK] = (bits & 1) == 0 ? NO_LOCK : first + in.readSigned();
    }
    return entries;
  }
}
