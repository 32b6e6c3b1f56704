package io.oneheap.store.index;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/**
 * Maps ids to a few numbers each, where nearly every look-up misses the processor's cache. Unlike
 * in a library's table, the numbers lie next to their id, and {@link #warm} can load many entries
 * at once.
 *
 * <p>It is an extendible hash table: a directory leads to small shards with linear probing, and a
 * full shard splits in two. So no rehash stalls the stripe. Some shards get twice as many ids as
 * others, or all would split at about one time, and one pause of the JVM would move them all.
 *
 * <p>A <i>place</i> says where an entry lies. It is good until an id is added or removed.
 */
public final class IdTable {
  public static final long NOWHERE = -1;

  /** See {@link #idsInSlice}. */
  public static final int SLICES = 384;

  private static final int ROUTE_BITS = 33;
  private static final int SLICE_SHIFT = 24;
  private static final int SHARD_NUMBERS = 1 << 15;
  private static final long FREE = 0;

  /** The numbers in an entry, counting its id. */
  private final int width;

  private final long absent;

  // The directory, by the top bits of an id's route. A shard has a span of neighbouring indexes,
  // and its size at the first of them. It is at most three quarters full.
  private long[][] shards = {};
  private int[] masks = {};
  private int[] spans = {};
  private int[] sizes = {};
  private int shift;
  private long size;

  /**
   * @param numbers how many each id has: 1, 3 or 7
   * @param absent stands for the number of an id that is not here
   */
  public IdTable(int numbers, long absent) {
    this.width = 1 + numbers;
    this.absent = absent;
    clear();
  }

  public long size() {
    return size;
  }

  /** Loads where an id's entry probably is. Nothing branches on it, so such loads overlap. */
  public long warm(long id) {
    long hash = hash(id);
    int shard = (int) (route(hash) >>> shift);
    int home = (int) hash * width;
    return shards[shard][home & masks[shard]]
        + shards[shard][(home + 2 * width - 1) & masks[shard]];
  }

  /** Does {@link #warm} for the first ids in an array, and overwrites them. */
  public long warmAll(long[] ids, int count) {
    for (int i = 0; i < count; i++) {
      long hash = hash(ids[i]);
      int shard = (int) (route(hash) >>> shift);
      ids[i] = (long) shard << Integer.SIZE | (((int) hash * width) & masks[shard]);
    }
    // The processor looks only so many instructions ahead, so the loads have a loop of their own.
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long[] entries = shards[(int) (ids[i] >>> Integer.SIZE)];
      int home = (int) ids[i];
      sum += entries[home] + entries[(home + 2 * width - 1) & (entries.length - 1)];
    }
    return sum;
  }

  /** Returns an id's first number. */
  public long get(long id) {
    long hash = hash(id);
    int shard = (int) (route(hash) >>> shift);
    long[] entries = shards[shard];
    int at = seek(entries, masks[shard], id, hash);
    return entries[at] == FREE ? absent : entries[at + 1];
  }

  /** Sets an id's first number, and returns the old one. */
  public long put(long id, long number) {
    long sizeBefore = size;
    long place = findOrAdd(id);
    long old = size > sizeBefore ? absent : numberAt(place, 0);
    setNumberAt(place, 0, number);
    return old;
  }

  public void remove(long id) {
    long place = find(id);
    if (place != NOWHERE) {
      removeAt(place);
    }
  }

  /** Returns an id's place, or {@link #NOWHERE}. */
  public long find(long id) {
    long hash = hash(id);
    int shard = (int) (route(hash) >>> shift);
    int at = seek(shards[shard], masks[shard], id, hash);
    return shards[shard][at] == FREE ? NOWHERE : (long) shard << Integer.SIZE | at;
  }

  /** Returns an id's place. A new one's numbers are 0. */
  public long findOrAdd(long id) {
    long hash = hash(id);
    int shard = (int) (route(hash) >>> shift);
    long[] entries = shards[shard];
    int at = seek(entries, masks[shard], id, hash);
    if (entries[at] == FREE) {
      int first = shard & -spans[shard];
      if (4L * width * (sizes[first] + 1) > 3L * entries.length) {
        grow(first);
        return findOrAdd(id);
      }
      entries[at] = id;
      sizes[first]++;
      size++;
    }
    return (long) shard << Integer.SIZE | at;
  }

  public long numberAt(long place, int index) {
    return shards[(int) (place >>> Integer.SIZE)][(int) place + 1 + index];
  }

  public void setNumberAt(long place, int index, long number) {
    shards[(int) (place >>> Integer.SIZE)][(int) place + 1 + index] = number;
  }

  /** Closes the gap with any later entry that would otherwise be cut off from its home. */
  public void removeAt(long place) {
    int shard = (int) (place >>> Integer.SIZE);
    long[] entries = shards[shard];
    int mask = entries.length - 1;
    int gap = (int) place;
    for (int at = (gap + width) & mask; entries[at] != FREE; at = (at + width) & mask) {
      if (((at - (int) hash(entries[at]) * width) & mask) >= ((at - gap) & mask)) {
        System.arraycopy(entries, at, entries, gap, width);
        gap = at;
      }
    }
    Arrays.fill(entries, gap, gap + width, 0);
    size--;
    int first = shard & -spans[shard];
    if (16L * width * (--sizes[first] + 1) < entries.length) {
      rebuild(first, spans[first], entries.length / 4);
    }
  }

  /** Returns the ids whose first numbers pass a test. */
  public long[] idsWhere(LongPredicate test) {
    LongArrayList ids = new LongArrayList();
    for (int shard = 0; shard < shards.length; shard += spans[shard]) {
      long[] entries = shards[shard];
      for (int at = 0; at < entries.length; at += width) {
        if (entries[at] != FREE && test.test(entries[at + 1])) {
          ids.add(entries[at]);
        }
      }
    }
    return ids.toLongArray();
  }

  public long[] ids() {
    return idsWhere(any -> true);
  }

  /** Returns a small share of the ids. Each id is always in the same one of the {@link #SLICES}. */
  public long[] idsInSlice(int slice) {
    LongArrayList ids = new LongArrayList();
    int first = (int) ((long) slice << SLICE_SHIFT >>> shift);
    int last = (int) ((((slice + 1L) << SLICE_SHIFT) - 1) >>> shift);
    for (int shard = first & -spans[first]; shard <= last; shard += spans[shard]) {
      long[] entries = shards[shard];
      for (int at = 0; at < entries.length; at += width) {
        if (entries[at] != FREE && route(hash(entries[at])) >>> SLICE_SHIFT == slice) {
          ids.add(entries[at]);
        }
      }
    }
    return ids.toLongArray();
  }

  /** Changes each id's first number. */
  public void replaceAll(LongUnaryOperator change) {
    for (int shard = 0; shard < shards.length; shard += spans[shard]) {
      long[] entries = shards[shard];
      for (int at = 0; at < entries.length; at += width) {
        if (entries[at] != FREE) {
          entries[at + 1] = change.applyAsLong(entries[at + 1]);
        }
      }
    }
  }

  /** Makes room in an empty table for so many ids, up to what one shard holds. */
  public void expect(int ids) {
    if (size == 0 && shards.length == 1) {
      long numbers = HashCommon.nextPowerOfTwo(4L * ids / 3 + 1) * width;
      rebuild(0, 1, (int) Math.min(SHARD_NUMBERS, numbers));
    }
  }

  public void clear() {
    shards = new long[][] {new long[width]};
    masks = new int[] {width - 1};
    spans = new int[] {1};
    sizes = new int[1];
    shift = ROUTE_BITS;
    size = 0;
  }

  private void grow(int first) {
    int length = shards[first].length;
    // Ids whose routes crowd together must not blow up the directory.
    if (length < SHARD_NUMBERS || (spans[first] == 1 && shards.length > size / 256)) {
      rebuild(first, spans[first], 2 * length);
    } else if (spans[first] > 1) {
      rebuild(first, spans[first] / 2, length);
    } else {
      doubleDirectory();
    }
  }

  /**
   * Replaces a shard with one or two of this span and length. A split goes on using the old array,
   * since the JVM has to move each new one.
   */
  private void rebuild(int first, int span, int length) {
    long[] old = shards[first];
    boolean splits = length == old.length;
    if (splits) {
      old = old.clone();
      Arrays.fill(shards[first], 0);
    }
    for (int from = first, end = first + spans[first]; from < end; from += span) {
      if (!splits || from > first) {
        Arrays.fill(shards, from, from + span, new long[length]);
      }
      Arrays.fill(masks, from, from + span, length - 1);
      Arrays.fill(spans, from, from + span, span);
      sizes[from] = 0;
    }
    for (int from = 0; from < old.length; from += width) {
      if (old[from] != FREE) {
        long hash = hash(old[from]);
        int shard = (int) (route(hash) >>> shift) & -span;
        int at = seek(shards[shard], length - 1, old[from], hash);
        System.arraycopy(old, from, shards[shard], at, width);
        sizes[shard]++;
      }
    }
  }

  private void doubleDirectory() {
    long[][] old = shards;
    shards = new long[2 * old.length][];
    Arrays.setAll(shards, index -> old[index / 2]);
    masks = eachTwice(masks, 1);
    spans = eachTwice(spans, 2);
    sizes = eachTwice(sizes, 1);
    shift--;
  }

  private static int[] eachTwice(int[] old, int factor) {
    int[] doubled = new int[2 * old.length];
    Arrays.setAll(doubled, index -> factor * old[index / 2]);
    return doubled;
  }

  /** Returns where an id is, or else where it would go. */
  private int seek(long[] entries, int mask, long id, long hash) {
    int at = ((int) hash * width) & mask;
    while (entries[at] != id && entries[at] != FREE) {
      at = (at + width) & mask;
    }
    return at;
  }

  /** Maps u in [0, 1) to (2u + u * u) / 4, which is twice as dense at 0 as at its end. */
  private static long route(long hash) {
    long top = hash >>> ROUTE_BITS;
    return 2 * top + ((top * top) >>> (Long.SIZE - ROUTE_BITS));
  }

  private static long hash(long id) {
    return HashCommon.murmurHash3(id);
  }
}
