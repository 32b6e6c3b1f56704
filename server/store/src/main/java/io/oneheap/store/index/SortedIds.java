package io.oneheap.store.index;

import io.oneheap.protocol.Partitions;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A sorted set of ids, kept in blocks so that each takes little more than its own eight bytes. */
public final class SortedIds {
  private static final int BLOCK_IDS = 256;
  private static final long FIRST = Long.MIN_VALUE;

  /** A block holds the ids from its key up to the next key. Only the first may be empty. */
  private final TreeMap<Long, LongArrayList> blocks = new TreeMap<>();

  public SortedIds() {
    blocks.put(FIRST, new LongArrayList(1));
  }

  /** Returns whether the id is new. */
  public boolean add(long id) {
    LongArrayList block = blockFor(id).getValue();
    int found = search(block, id);
    if (found < 0) {
      block.add(-found - 1, id);
    }
    if (block.size() == BLOCK_IDS) {
      int half = BLOCK_IDS / 2;
      blocks.put(block.getLong(half), new LongArrayList(block.elements(), half, half));
      block.size(half);
      block.trim();
    }
    return found < 0;
  }

  void remove(long id) {
    Map.Entry<Long, LongArrayList> entry = blockFor(id);
    LongArrayList block = entry.getValue();
    int found = search(block, id);
    if (found >= 0) {
      block.removeLong(found);
    }
    if (block.isEmpty() && entry.getKey() != FIRST) {
      blocks.remove(entry.getKey());
    } else if (block.size() < block.elements().length / 4) {
      block.trim();
    }
  }

  /** Returns the lowest ids above {@code after}, up to {@code limit} of them. */
  public long[] above(long after, int limit) {
    LongArrayList ids = new LongArrayList();
    for (LongArrayList block : blocks.tailMap(blockFor(after).getKey()).values()) {
      int found = search(block, after);
      int start = found >= 0 ? found + 1 : -found - 1;
      int count = Math.min(block.size() - start, limit - ids.size());
      ids.addElements(ids.size(), block.elements(), start, count);
      if (ids.size() == limit) {
        break;
      }
    }
    return ids.toLongArray();
  }

  /** Does {@link #above(long, int)}, but passes over some partitions. */
  long[] above(long after, int limit, Partitions skipped) {
    LongArrayList ids = new LongArrayList();
    for (LongArrayList block : blocks.tailMap(blockFor(after).getKey()).values()) {
      for (int i = 0; i < block.size() && ids.size() < limit; i++) {
        if (block.getLong(i) > after && !skipped.hold(block.getLong(i))) {
          ids.add(block.getLong(i));
        }
      }
      if (ids.size() == limit) {
        break;
      }
    }
    return ids.toLongArray();
  }

  long countIn(Partitions partitions) {
    long count = 0;
    for (LongArrayList block : blocks.values()) {
      for (int i = 0; i < block.size(); i++) {
        count += partitions.hold(block.getLong(i)) ? 1 : 0;
      }
    }
    return count;
  }

  private Map.Entry<Long, LongArrayList> blockFor(long id) {
    return Objects.requireNonNull(blocks.floorEntry(id));
  }

  private static int search(LongArrayList block, long id) {
    return Arrays.binarySearch(block.elements(), 0, block.size(), id);
  }
}
