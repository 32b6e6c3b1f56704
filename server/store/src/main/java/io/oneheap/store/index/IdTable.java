package io.oneheap.store.index;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Maps ids to numbers, where nearly every lookup misses the processor's cache. It differs from a
 * library's table in two ways: a number lies next to its id, and {@link #warm} can load many
 * entries at once. It grows one shard at a time, so that no rehash stalls the stripe.
 */
public final class IdTable {
  public static final long ABSENT = -1;

  private static final int SHARD_BITS = 8;
  private static final long FREE = 0;
  private static final long[] EMPTY = {FREE, 0};

  /** Pairs of id and number, with linear probing. A shard is at most three quarters full. */
  private final long[][] shards = new long[1 << SHARD_BITS][];

  private final int[] sizes = new int[shards.length];

  public IdTable() {
    clear();
  }

  /** Loads where an id's entry probably is. Nothing branches on it, so such loads overlap. */
  public long warm(long id) {
    long hash = hash(id);
    long[] pairs = shards[shardOf(hash)];
    return pairs[home(hash, pairs)];
  }

  public long get(long id) {
    long hash = hash(id);
    long[] pairs = shards[shardOf(hash)];
    int at = seek(pairs, id, hash);
    return pairs[at] == FREE ? ABSENT : pairs[at + 1];
  }

  public void put(long id, long number) {
    long hash = hash(id);
    int shard = shardOf(hash);
    if (8L * (sizes[shard] + 1) > 3L * shards[shard].length) {
      shards[shard] = doubled(shards[shard]);
    }
    long[] pairs = shards[shard];
    int at = seek(pairs, id, hash);
    sizes[shard] += pairs[at] == FREE ? 1 : 0;
    pairs[at] = id;
    pairs[at + 1] = number;
  }

  /** Closes the gap with any later entry that would otherwise be cut off from its home. */
  public void remove(long id) {
    long hash = hash(id);
    long[] pairs = shards[shardOf(hash)];
    int gap = seek(pairs, id, hash);
    if (pairs[gap] == FREE) {
      return;
    }
    sizes[shardOf(hash)]--;
    int mask = pairs.length - 1;
    for (int at = (gap + 2) & mask; pairs[at] != FREE; at = (at + 2) & mask) {
      if (((at - home(hash(pairs[at]), pairs)) & mask) >= ((at - gap) & mask)) {
        pairs[gap] = pairs[at];
        pairs[gap + 1] = pairs[at + 1];
        gap = at;
      }
    }
    pairs[gap] = FREE;
  }

  public void clear() {
    Arrays.fill(shards, EMPTY);
    Arrays.fill(sizes, 0);
  }

  private static long[] doubled(long[] old) {
    long[] pairs = new long[2 * old.length];
    for (int from = 0; from < old.length; from += 2) {
      if (old[from] != FREE) {
        int at = seek(pairs, old[from], hash(old[from]));
        pairs[at] = old[from];
        pairs[at + 1] = old[from + 1];
      }
    }
    return pairs;
  }

  /** Returns where an id is, or else where it would go. */
  private static int seek(long[] pairs, long id, long hash) {
    int at = home(hash, pairs);
    while (pairs[at] != id && pairs[at] != FREE) {
      at = (at + 2) & (pairs.length - 1);
    }
    return at;
  }

  private static int home(long hash, long[] pairs) {
    return ((int) hash << 1) & (pairs.length - 1);
  }

  private static int shardOf(long hash) {
    return (int) (hash >>> (Long.SIZE - SHARD_BITS));
  }

  private static long hash(long id) {
    return HashCommon.murmurHash3(id);
  }
}
