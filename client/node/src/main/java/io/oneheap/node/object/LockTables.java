package io.oneheap.node.object;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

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

  /** By lock, the threads that have yet to print the lines of a shipped section. None is empty. */
  public final Long2ObjectMap<ArrayDeque<Waiter>> printers = new Long2ObjectOpenHashMap<>();

  public @Nullable Waiter firstPrinterOf(Handle lock) {
    ArrayDeque<Waiter> line = printers.isEmpty() ? null : printers.get(lock.id());
    return line == null ? null : line.peek();
  }
}
