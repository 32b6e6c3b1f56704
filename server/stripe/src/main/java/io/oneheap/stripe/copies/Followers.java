package io.oneheap.stripe.copies;

import io.oneheap.protocol.Ids;
import io.oneheap.stripe.member.IdIndex;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * For each object, the numbers of the connections that follow it.
 *
 * <p>Objects that were shared together have consecutive serial numbers, and travel together. So the
 * table is keyed by <i>runs</i> of 32 serial numbers, and an entry is a connection's number with a
 * bit for each object of the run. Following a whole graph then costs one or two cache misses. The
 * table is sharded so that growing or sweeping it is a short pause, whatever the total.
 */
final class Followers {
  private static final long NEXT_SERIAL = Ids.of(1, 0);
  private static final long PLACE_IN_RUN = (Integer.SIZE - 1) * NEXT_SERIAL;
  private static final int SHARD_BITS = 9;
  private static final long[] NONE = {};

  /** A run's place in its table, and its array's header. */
  private static final int RUN_BYTES = 48;

  /** Hears a pair of object and follower. */
  interface Pairs {
    void accept(long id, int number);
  }

  /** A run's entries come first in its array, and zeros fill the rest. */
  @SuppressWarnings("unchecked")
  private final @Nullable Long2ObjectOpenHashMap<long[]>[] shards =
      (Long2ObjectOpenHashMap<long[]>[]) new Long2ObjectOpenHashMap<?>[1 << SHARD_BITS];

  private int nextSweep;
  private long size;
  private long bytes;

  /** Keeps the compiler from dropping the loads that {@link #warm} exists for. */
  @SuppressWarnings("unused")
  private long warmed;

  /** Returns how many pairs of object and follower there are. */
  long size() {
    return size;
  }

  /** Returns about how much Java heap the entries take. */
  long bytes() {
    return bytes;
  }

  /** Brings these objects' entries into the processor's cache, so that the misses overlap. */
  void warm(LongList ids) {
    long sum = 0;
    for (int i = 0; i < ids.size(); i++) {
      sum += entries(ids.getLong(i)).length;
    }
    warmed = sum;
  }

  boolean contains(long id, int number) {
    long[] entries = entries(id);
    int at = indexOf(entries, number);
    return at < entries.length && (entries[at] & bit(id)) != 0;
  }

  /** Returns whether the pair is new. */
  boolean add(long id, int number) {
    long[] entries = entries(id);
    int at = indexOf(entries, number);
    if (at == entries.length) {
      bytes -= bytesOf(entries);
      entries = Arrays.copyOf(entries, Math.max(2, 2 * at));
      bytes += bytesOf(entries);
      shard(run(id)).put(run(id), entries);
    } else if ((entries[at] & bit(id)) != 0) {
      return false;
    }
    entries[at] |= (long) number << Integer.SIZE | bit(id);
    size++;
    return true;
  }

  /** Returns whether the pair was there. */
  boolean remove(long id, int number) {
    long[] entries = entries(id);
    int at = indexOf(entries, number);
    boolean found = at < entries.length && (entries[at] & bit(id)) != 0;
    if (found) {
      clear(entries, at, bit(id));
      compact(run(id), entries);
    }
    return found;
  }

  /** Removes all of an object's followers but {@code kept}. Reports each, and whether any was. */
  boolean removeOthers(long id, int kept, IntConsumer removed) {
    long[] entries = entries(id);
    long before = size;
    for (int at = 0; at < entries.length; at++) {
      if ((entries[at] & bit(id)) != 0 && number(entries[at]) != kept) {
        clear(entries, at, bit(id));
        removed.accept(number(entries[at]));
      }
    }
    if (size < before) {
      compact(run(id), entries);
    }
    return size < before;
  }

  /** Removes the matching numbers from one shard; successive calls go round them all. */
  void sweepNextShard(IntPredicate matches) {
    for (long run : runsOfNextShard()) {
      long[] entries = entries(run);
      for (int at = 0; at < entries.length && entries[at] != 0; at++) {
        if (matches.test(number(entries[at]))) {
          clear(entries, at, Integer.toUnsignedLong(-1));
        }
      }
      compact(run, entries);
    }
  }

  /** Removes and reports every pair in one shard; successive calls go round them all. */
  void emptyNextShard(Pairs removed) {
    for (long run : runsOfNextShard()) {
      long[] entries = entries(run);
      for (int at = 0; at < entries.length; at++) {
        for (int bits = (int) entries[at]; bits != 0; bits &= bits - 1) {
          removed.accept(
              run + Integer.numberOfTrailingZeros(bits) * NEXT_SERIAL, number(entries[at]));
        }
        clear(entries, at, Integer.toUnsignedLong(-1));
      }
      compact(run, entries);
    }
  }

  private long[] runsOfNextShard() {
    Long2ObjectOpenHashMap<long[]> shard = shards[nextSweep];
    nextSweep = (nextSweep + 1) % shards.length;
    return shard == null ? NONE : shard.keySet().toLongArray();
  }

  private void clear(long[] entries, int at, long bits) {
    size -= Long.bitCount(entries[at] & bits);
    entries[at] &= ~bits;
  }

  /** Drops the entries that have no bit left, and the run if that is all of them. */
  private void compact(long run, long[] entries) {
    int count = 0;
    for (long entry : entries) {
      if ((int) entry != 0) {
        entries[count++] = entry;
      }
    }
    Arrays.fill(entries, count, entries.length, 0);
    if (count == 0) {
      shard(run).remove(run);
      bytes -= bytesOf(entries);
    }
  }

  private static long bytesOf(long[] entries) {
    return entries.length == 0 ? 0 : RUN_BYTES + (long) Long.BYTES * entries.length;
  }

  /** Returns where a number's entry is, or else where it would go. */
  private static int indexOf(long[] entries, int number) {
    int at = 0;
    while (at < entries.length && entries[at] != 0 && number(entries[at]) != number) {
      at++;
    }
    return at;
  }

  private long[] entries(long id) {
    return shard(run(id)).getOrDefault(run(id), NONE);
  }

  private Long2ObjectOpenHashMap<long[]> shard(long run) {
    int index = IdIndex.shardIndex(run, SHARD_BITS);
    Long2ObjectOpenHashMap<long[]> shard = shards[index];
    if (shard == null) {
      shard = new Long2ObjectOpenHashMap<>();
      shards[index] = shard;
    }
    return shard;
  }

  private static long run(long id) {
    return id & ~PLACE_IN_RUN;
  }

  private static long bit(long id) {
    return 1L << ((id & PLACE_IN_RUN) / NEXT_SERIAL);
  }

  private static int number(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }
}
