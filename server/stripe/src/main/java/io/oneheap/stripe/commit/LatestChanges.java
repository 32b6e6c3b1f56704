package io.oneheap.stripe.commit;

import io.oneheap.protocol.Ids;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * The objects that the latest records have outdated, in the order in which an active invalidates
 * them. Every server keeps this, so a new active can tell a node what it has missed.
 */
public final class LatestChanges {
  /** For a record that has no stamp. A node is known to have heard of it only by a later one. */
  private static final long UNSTAMPED = Long.MAX_VALUE;

  private static final long MAX_BYTES = 8 << 20;

  private final int maxNumbers;

  /** Pairs of id and stamp. It grows to its limit, and then overwrites the oldest. */
  private long[] ring = new long[2];

  private long start;
  private long end;

  /** Takes a small share of {@code javaBytes}. */
  LatestChanges(long javaBytes) {
    maxNumbers = (int) Long.highestOneBit(Math.min(MAX_BYTES, javaBytes / 64) / Long.BYTES);
  }

  /** A part counts at its vote, which is when its objects' copies are invalidated. */
  void add(LongList ids, long stamp) {
    for (int i = 0; i < ids.size(); i++) {
      add(ids.getLong(i), stamp);
    }
  }

  private void add(long id, long stamp) {
    if (end == ring.length && ring.length < maxNumbers) {
      ring = Arrays.copyOf(ring, 2 * ring.length);
    }
    int at = (int) end & (ring.length - 1);
    ring[at] = id;
    ring[at + 1] = stamp;
    end += 2;
  }

  /** Only a bucket can be freed while a member has a copy of it. */
  void freed(LongList ids) {
    for (int i = 0; i < ids.size(); i++) {
      if (Ids.isBucket(ids.getLong(i))) {
        add(ids.getLong(i), UNSTAMPED);
      }
    }
  }

  void clear() {
    start = end;
  }

  /**
   * Reports the objects that were outdated after a stream had reached a stamp, newest first.
   * Returns whether those are all.
   */
  public boolean forEachSince(long through, LongConsumer outdated) {
    long oldest = Math.max(start, end - ring.length);
    for (long next = end - 2; next >= oldest; next -= 2) {
      int at = (int) next & (ring.length - 1);
      if (ring[at + 1] <= through) {
        return true;
      }
      outdated.accept(ring[at]);
    }
    return false;
  }
}
