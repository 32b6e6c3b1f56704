package io.oneheap.stripe.member;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For each id, a set of positive numbers: the holders of a lock.
 *
 * <p>Nearly every id has one number, which takes a slot in a primitive table and no object. The
 * tables are sharded so that growing one is a short pause, whatever the total.
 */
public final class IdIndex {
  public static final int NONE = 0;
  public static final int SEVERAL = -1;
  private static final int SHARD_BITS = 9;
  private static final int[] EMPTY = {};

  private final Long2IntOpenHashMap[] shards = new Long2IntOpenHashMap[1 << SHARD_BITS];
  private final Long2ObjectOpenHashMap<IntSet> several = new Long2ObjectOpenHashMap<>();
  private final @Nullable LongArrayList[] listed = new LongArrayList[shards.length];
  private long size;

  /** Returns how many pairs of id and number there are. */
  public long size() {
    return size;
  }

  /** Returns the id's only number, or else {@link #NONE} or {@link #SEVERAL}. */
  public int sole(long id) {
    return shard(id).get(id);
  }

  public int[] numbers(long id) {
    int sole = sole(id);
    return sole == NONE ? EMPTY : sole == SEVERAL ? several(id).toIntArray() : new int[] {sole};
  }

  /** Returns whether the pair is new. */
  public boolean add(long id, int number) {
    boolean added = insert(shard(id), id, number);
    size += added ? 1 : 0;
    return added;
  }

  /**
   * Adds a pair that the caller knows to be new, as one of very many. It is only listed, and enters
   * its table with the rest of the list when that shard is next used. That spares a cache miss for
   * each pair.
   */
  public void addInBulk(long id, int number) {
    int index = shardIndex(id, SHARD_BITS);
    if (listed[index] == null) {
      listed[index] = new LongArrayList();
    }
    listed[index].add(id);
    listed[index].add(number);
    size++;
  }

  private boolean insert(Long2IntOpenHashMap shard, long id, int number) {
    int sole = shard.putIfAbsent(id, number);
    if (sole == SEVERAL) {
      return several(id).add(number);
    }
    if (sole != NONE && sole != number) {
      shard.put(id, SEVERAL);
      several.put(id, IntOpenHashSet.of(sole, number));
    }
    return sole != number;
  }

  /** Returns whether the pair was there. */
  public boolean remove(long id, int number) {
    Long2IntOpenHashMap shard = shard(id);
    int sole = shard.get(id);
    if (sole == number) {
      shard.remove(id);
    } else if (sole != SEVERAL || !several(id).remove(number)) {
      return false;
    } else if (several(id).size() == 1) {
      shard.put(id, several.remove(id).iterator().nextInt());
    }
    size--;
    return true;
  }

  private IntSet several(long id) {
    return Objects.requireNonNull(several.get(id));
  }

  private Long2IntOpenHashMap shard(long id) {
    return shardAt(shardIndex(id, SHARD_BITS));
  }

  private Long2IntOpenHashMap shardAt(int index) {
    if (shards[index] == null) {
      shards[index] = new Long2IntOpenHashMap();
    }
    Long2IntOpenHashMap shard = shards[index];
    LongArrayList pairs = listed[index];
    if (pairs != null) {
      listed[index] = null;
      shard.ensureCapacity(shard.size() + pairs.size() / 2);
      for (int i = 0; i < pairs.size(); i += 2) {
        insert(shard, pairs.getLong(i), (int) pairs.getLong(i + 1));
      }
    }
    return shard;
  }

  /** Not the multiplier that the tables use, or each shard's ids would crowd into a few slots. */
  public static int shardIndex(long id, int shardBits) {
    return (int) ((id * 0xD6E8_FEB8_6659_FD93L) >>> (Long.SIZE - shardBits));
  }
}
