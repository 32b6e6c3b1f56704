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

  public static void write(Output out, long[] entries) {
    out.writeVar(entries.length / ENTRY_NUMBERS);
    for (int at = 0; at < entries.length; at += ENTRY_NUMBERS) {
      out.writeFixed(entries[at + RUN])
          .writeVar(entries[at + OBJECTS])
          .writeVar(entries[at + LOCK]);
    }
  }

  public static long[] read(Input in) {
    long[] entries = new long[in.readCount(MAX_ENTRIES) * ENTRY_NUMBERS];
    for (int at = 0; at < entries.length; at += ENTRY_NUMBERS) {
      long run = in.readFixed();
      long objects = in.readVar();
      long lock = in.readVar();
      if (run < 0 || run != Ids.run(run) || objects == 0 || objects >>> Ids.RUN_LENGTH != 0) {
        throw new MalformedException(run + " is not a run of objects");
      }
      entries[at + RUN] = run;
      entries[at + OBJECTS] = objects;
      entries[at + LOCK] = lock;
    }
    return entries;
  }
}
