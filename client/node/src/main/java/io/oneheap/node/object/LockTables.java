package io.oneheap.node.object;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;

/**
 * What a node's locks have only for a moment. A lock soon belongs to the JVM's old generation,
 * where each stored reference is work for the next young collection, even if it is gone by then.
 */
public final class LockTables {
  /** By lock, what its next holder will depend on. */
  final Long2ObjectMap<Dependencies> unsettled =
      new Long2ObjectOpenHashMap<>(Batch.OFTEN_UNSETTLED);

  /** By lock, the threads that wait for it. */
  final Long2ObjectMap<ArrayDeque<Waiter>> queues =
      new Long2ObjectOpenHashMap<>(Batch.OFTEN_UNSETTLED);
}
