package io.oneheap.node.strand;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a call has asked of adders, queues and synchronized collections in its present moment. The
 * program never sees their locks, so they answer from that moment. But a call that asks the same
 * again, with nothing new in between, is waiting for another answer.
 */
final class Queries {
  private static final int MAX_QUERIES = 1 << 16;

  final boolean[] isAsking = {false};

  /** For each query's hash, how many different ones there were when it was last asked. */
  private @Nullable Long2IntMap asked;

  /** Notes a query, and returns whether the moment should answer it. */
  boolean add(long id, int hash) {
    long query = HashCommon.mix(id) + hash;
    if (asked == null) {
      asked = new Long2IntOpenHashMap(4);
    }
    int count = asked.size() + (asked.containsKey(query) ? 0 : 1);
    return asked.put(query, count) != count && count <= MAX_QUERIES;
  }

  void clear() {
    if (asked != null) {
      asked = null;
      isAsking[0] = false;
    }
  }
}
