package io.oneheap.stripe.copies;

import io.oneheap.protocol.Ids;
import io.oneheap.stripe.member.IdIndex;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/**
 * For each {@linkplain Ids#run run} of ids, a list of positive entries. The first few lie next to
 * the key, so most look-ups cost one cache miss. The table is sharded so that growing or sweeping
 * it is a short pause, whatever the total.
 *
 * <p>It is a cursor: {@link #seek} chooses the run that the other methods work on.
 */
final class RunEntries {
  private static final int SHARD_BITS = 9;
  static final int SHARDS = 1 << SHARD_BITS;

  /** A slot is a key and then its entries, which zeros follow. */
  private static final int SLOT = 4;

  private static final long FREE = 0;

  /** Stands in place of a slot's first entry if they are all in {@link #spilled}. */
  private static final long SPILLED = -1;

  /** A key is a run with a bit that none has, so that it is never free. */
  private static final long IN_USE = Ids.of(1, 0);

  private static final long[] EMPTY = new long[SLOT];

  /** What a slot takes at the table's average load, and what a spilled array takes when empty. */
  private static final int RUN_BYTES = 64;

  /** Slots, with linear probing. A shard is at most three quarters full. */
  private final long[][] shards = new long[SHARDS][];

  private final int[] sizes = new int[SHARDS];
  private final Long2ObjectOpenHashMap<long[]> spilled = new Long2ObjectOpenHashMap<>();
  private long bytes;

  // The run at hand: its slot or the free one that it would take, and its entries.
  private long key;
  private int shard;
  private int slot;
  private long[] entries = EMPTY;
  private int first;
  private int count;

  RunEntries() {
    Arrays.fill(shards, EMPTY);
  }

  /** Returns about how much Java heap this takes. */
  long bytes() {
    return bytes;
  }

  /** Loads where an id's run probably is. Nothing branches on it, so such loads overlap. */
  long warm(long id) {
    long wanted = Ids.run(id) | IN_USE;
    long[] slots = shards[IdIndex.shardIndex(wanted, SHARD_BITS)];
    int home = home(wanted, slots);
    return slots[home] + slots[home + SLOT - 1];
  }

  /** Goes to an id's run, and returns how many entries it has. */
  int seek(long id) {
    long wanted = Ids.run(id) | IN_USE;
    if (wanted != key) {
      key = wanted;
      shard = IdIndex.shardIndex(key, SHARD_BITS);
      locate();
    }
    return count;
  }

  private void locate() {
    long[] slots = shards[shard];
    slot = slotOf(key, slots);
    boolean isSpilled = slots[slot + 1] == SPILLED;
    entries = isSpilled ? spilled.get(key) : slots;
    first = isSpilled ? 0 : slot + 1;
    count = 0;
    while (count < room() && entries[first + count] != 0) {
      count++;
    }
  }

  private int room() {
    return first == 0 ? entries.length : SLOT - 1;
  }

  long get(int index) {
    return entries[first + index];
  }

  void set(int index, long entry) {
    entries[first + index] = entry;
  }

  void add(long entry) {
    if (count == 0) {
      if (4L * SLOT * ++sizes[shard] > 3L * shards[shard].length) {
        shards[shard] = doubled(shards[shard]);
        locate();
      }
      shards[shard][slot] = key;
      bytes += RUN_BYTES;
    } else if (count == room()) {
      long[] larger = new long[2 * count];
      System.arraycopy(entries, first, larger, 0, count);
      bytes += bytesOf(larger) - (first == 0 ? bytesOf(entries) : 0);
      spilled.put(key, larger);
      shards[shard][slot + 1] = SPILLED;
      entries = larger;
      first = 0;
    }
    set(count++, entry);
  }

  /** Moves the last entry into this one's place. */
  void remove(int index) {
    set(index, get(--count));
    set(count, 0);
    if (count == 0) {
      bytes -= RUN_BYTES + (first == 0 ? bytesOf(spilled.remove(key)) : 0);
      if (--sizes[shard] == 0) {
        shards[shard] = EMPTY;
      } else {
        free(shards[shard], slot);
      }
      locate();
    }
  }

  LongList runsIn(int index) {
    LongList runs = new LongArrayList(sizes[index]);
    for (int at = 0; at < shards[index].length; at += SLOT) {
      if (shards[index][at] != FREE) {
        runs.add(shards[index][at] & ~IN_USE);
      }
    }
    return runs;
  }

  /** Closes the gap with any later slot that would otherwise be cut off from its home. */
  private static void free(long[] slots, int freed) {
    int mask = slots.length - 1;
    int gap = freed;
    for (int at = (gap + SLOT) & mask; slots[at] != FREE; at = (at + SLOT) & mask) {
      if (((at - home(slots[at], slots)) & mask) >= ((at - gap) & mask)) {
        System.arraycopy(slots, at, slots, gap, SLOT);
        gap = at;
      }
    }
    Arrays.fill(slots, gap, gap + SLOT, 0);
  }

  private static long[] doubled(long[] old) {
    long[] slots = new long[2 * old.length];
    for (int from = 0; from < old.length; from += SLOT) {
      if (old[from] != FREE) {
        System.arraycopy(old, from, slots, slotOf(old[from], slots), SLOT);
      }
    }
    return slots;
  }

  /** Returns where a key is, or else where it would go. */
  private static int slotOf(long key, long[] slots) {
    int at = home(key, slots);
    while (slots[at] != key && slots[at] != FREE) {
      at = (at + SLOT) & (slots.length - 1);
    }
    return at;
  }

  private static int home(long key, long[] slots) {
    return (int) HashCommon.mix(key) * SLOT & (slots.length - 1);
  }

  private static long bytesOf(long[] array) {
    return RUN_BYTES + (long) Long.BYTES * array.length;
  }
}
