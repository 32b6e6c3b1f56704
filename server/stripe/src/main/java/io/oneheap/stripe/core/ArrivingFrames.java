package io.oneheap.stripe.core;

import io.oneheap.protocol.net.Connection;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory that nodes' long frames take as they arrive. It counts the bytes that have
 * come, so a slow or frozen sender uses only its share.
 */
final class ArrivingFrames {
  /** A shorter frame never waits. */
  private static final long COUNTED_BYTES = 1 << 20;

  private final Object2LongMap<Connection> arrived = new Object2LongOpenHashMap<>();
  private long totalBytes;
  private long budgetBytes = Long.MAX_VALUE / 2;

  /** The one that may go on past the budget, or else all could wait for each other. */
  private @Nullable Connection finisher;

  void setBudget(long bytes) {
    budgetBytes = bytes;
  }

  /** Returns whether more of a frame may be read. */
  boolean mayGoOn(Connection from, long frameBytes, long arrivedBytes) {
    if (frameBytes < COUNTED_BYTES) {
      return true;
    }
    totalBytes += arrivedBytes - arrived.put(from, arrivedBytes);
    // The longest frames must not keep the others out.
    long reserveBytes = frameBytes <= budgetBytes / 8 ? budgetBytes / 2 : 0;
    if (totalBytes < budgetBytes + reserveBytes) {
      return true;
    }
    finisher = finisher == null ? from : finisher;
    return finisher == from;
  }

  /** A connection's frame is delivered or lost. */
  void ended(Connection from) {
    if (!arrived.isEmpty()) {
      totalBytes -= arrived.removeLong(from);
      finisher = finisher == from ? null : finisher;
    }
  }
}
