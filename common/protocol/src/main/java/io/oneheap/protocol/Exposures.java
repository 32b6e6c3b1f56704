package io.oneheap.protocol;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * The recent blocks under one lock that were <i>exposed</i>: others could know that they were
 * inside. Each has the time from which they could, and a stamp that covers all that it saw and
 * wrote. A rendering that began at or after that time must show that stamp under the lock.
 *
 * <p>This is immutable. It may err only toward an earlier time or a later stamp.
 */
public final class Exposures {
  public static final Exposures NONE = new Exposures(new long[0]);

  /** The time of a block that is not exposed. Real times are never negative. */
  public static final long NEVER = Long.MAX_VALUE;

  /** Stands for the stamp of a batch that has no result yet. */
  public static final long UNSAVED = Long.MAX_VALUE;

  /** This many of the latest blocks keep their own times. */
  private static final int EXACT_BLOCKS = 8;

  /** Beyond this many blocks, two neighbours among the earlier ones count as one. */
  private static final int MAX_BLOCKS = EXACT_BLOCKS + 4;

  /** The numbers of a full set, and of one more block on its way in. */
  static final int ROOM = 2 * MAX_BLOCKS + 2;

  /** Each block's time and then its stamp. Both rise from one block to the next. */
  final long[] blocks;

  Exposures(long[] blocks) {
    this.blocks = blocks;
  }

  /**
   * The same blocks, in an array that is used again. A lock is old, so the JVM's collector would
   * have to move each new set that it held. Thread-safe.
   */
  public static final class Log {
    /** It gets all its room at once, since each later array would be one more to move. */
    private long[] blocks = NONE.blocks;

    private int size;

    /** Does {@link Exposures#plus(long, long)} in place. */
    public void add(long time, long stamp) {
      if (time != NEVER) {
        addExposed(time, stamp);
      }
    }

    private synchronized void addExposed(long time, long stamp) {
      if (stamp > stampAt(blocks, 0, size, time)) {
        if (blocks.length < size + 2) {
          blocks = Arrays.copyOf(blocks, ROOM);
        }
        size = insert(blocks, 0, size, time, stamp);
      }
    }

    public synchronized void set(Exposures all) {
      size = all.blocks.length;
      if (blocks.length < size) {
        blocks = new long[ROOM];
      }
      System.arraycopy(all.blocks, 0, blocks, 0, size);
    }

    public synchronized Exposures get() {
      return size == 0 ? NONE : new Exposures(Arrays.copyOf(blocks, size));
    }
  }

  /** Returns the stamp that a rendering which began at this time must show, or 0. */
  public long stampAt(long time) {
    return stampAt(blocks, 0, blocks.length, time);
  }

  static long stampAt(long[] blocks, int start, int end, long time) {
    int after = end;
    while (after > start && blocks[after - 2] > time) {
      after -= 2;
    }
    return after == start ? 0 : blocks[after - 1];
  }

  /** Adds a block, unless its time is {@link #NEVER}. */
  public Exposures plus(long time, long stamp) {
    if (time == NEVER || stamp <= stampAt(time)) {
      return this;
    }
    long[] more = Arrays.copyOf(blocks, blocks.length + 2);
    return new Exposures(Arrays.copyOf(more, insert(more, 0, blocks.length, time, stamp)));
  }

  /** Puts a block into a range that has room after it, and returns the range's new end. */
  static int insert(long[] blocks, int start, int oldEnd, long time, long stamp) {
    int place = oldEnd;
    while (place > start && blocks[place - 2] >= time) {
      place -= 2;
    }
    int uncovered = place;
    while (uncovered < oldEnd && blocks[uncovered + 1] <= stamp) {
      uncovered += 2;
    }
    System.arraycopy(blocks, uncovered, blocks, place + 2, oldEnd - uncovered);
    blocks[place] = time;
    blocks[place + 1] = stamp;
    int end = place + 2 + oldEnd - uncovered;
    if (end - start > 2 * MAX_BLOCKS) {
      int first = closestPair(blocks, start, end);
      end -= 2;
      System.arraycopy(blocks, first + 3, blocks, first + 1, end - first - 1);
    }
    return end;
  }

  /**
   * Finds the earlier block that is nearest to the next, for its age. Most renderings began lately.
   */
  private static int closestPair(long[] blocks, int start, int end) {
    int closest = start;
    double least = Double.MAX_VALUE;
    for (int i = start; i + 2 < end - 2 * EXACT_BLOCKS; i += 2) {
      double share = (double) (blocks[i + 2] - blocks[i]) / (double) (blocks[end - 2] - blocks[i]);
      if (share < least) {
        least = share;
        closest = i;
      }
    }
    return closest;
  }

  /** Does {@link #plus(long, long)} to such a range. */
  static int add(long[] blocks, int start, int end, long time, long stamp) {
    return time == NEVER || stamp <= stampAt(blocks, start, end, time)
        ? end
        : insert(blocks, start, end, time, stamp);
  }

  private static Exposures firstOf(long[] blocks, int size) {
    return size == 0
        ? NONE
        : new Exposures(size == blocks.length ? blocks : Arrays.copyOf(blocks, size));
  }

  /** Adds the blocks of {@code more}, whose stamps are known to be {@code highest} at most. */
  public Exposures plus(Exposures more, long highest) {
    Exposures all = this;
    for (int i = 0; i < more.blocks.length; i += 2) {
      all = all.plus(more.blocks[i], Math.min(more.blocks[i + 1], highest));
    }
    return all;
  }

  /** Returns the same blocks, given that their stamps are {@code highest} at most. */
  public Exposures atMost(long highest) {
    int last = 0;
    while (last < blocks.length && blocks[last + 1] < highest) {
      last += 2;
    }
    if (highest == 0 || last == blocks.length) {
      return highest == 0 ? NONE : this;
    }
    long[] capped = Arrays.copyOf(blocks, last + 2);
    capped[last + 1] = highest;
    return new Exposures(capped);
  }

  /** Returns the blocks whose stamps are at least this. */
  public Exposures from(long lowest) {
    return new Exposures(Arrays.copyOfRange(blocks, countBelow(lowest), blocks.length));
  }

  /** Has the blocks whose stamps are below this count as one, which was exposed from the start. */
  public Exposures mergingBelow(long stamp) {
    int below = countBelow(stamp);
    if (below == 0) {
      return this;
    }
    long[] merged = Arrays.copyOfRange(blocks, below - 2, blocks.length);
    merged[0] = 0;
    return new Exposures(merged);
  }

  /** Returns how many numbers belong to blocks whose stamps are below this. */
  private int countBelow(long stamp) {
    int count = 0;
    while (count < blocks.length && blocks[count + 1] < stamp) {
      count += 2;
    }
    return count;
  }

  /** Returns the same blocks by another clock. */
  public Exposures withTimes(LongUnaryOperator converter) {
    if (blocks.length == 0) {
      return this;
    }
    long[] converted = new long[blocks.length];
    int size = 0;
    for (int i = 0; i < blocks.length; i += 2) {
      size = add(converted, 0, size, converter.applyAsLong(blocks[i]), blocks[i + 1]);
    }
    return firstOf(converted, size);
  }

  /** Returns the same blocks with other stamps, which must keep their order. */
  public Exposures withStamps(LongUnaryOperator converter) {
    Exposures all = NONE;
    for (int i = 0; i < blocks.length; i += 2) {
      all = all.plus(blocks[i], converter.applyAsLong(blocks[i + 1]));
    }
    return all;
  }

  /** Writes each time and stamp as its distance from the last. */
  public void write(Output out) {
    out.writeVar(blocks.length / 2);
    for (int i = 0; i < blocks.length; i++) {
      out.writeVar(blocks[i] - (i < 2 ? 0 : blocks[i - 2]));
    }
  }

  public static Exposures read(Input in) {
    int count = in.readCount(MAX_BLOCKS);
    long[] blocks = count == 0 ? NONE.blocks : new long[2 * count];
    int size = 0;
    long time = 0;
    long stamp = 0;
    for (int left = count; left > 0; left--) {
      time += in.readVar();
      stamp += in.readVar();
      if (time < 0 || stamp < 0) {
        throw new MalformedException("an exposed block's time or stamp is out of range");
      }
      size = add(blocks, 0, size, time, stamp);
    }
    return firstOf(blocks, size);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Exposures same && Arrays.equals(blocks, same.blocks);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(blocks);
  }
}
