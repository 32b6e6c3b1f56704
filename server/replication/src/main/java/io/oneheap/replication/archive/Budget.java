package io.oneheap.replication.archive;

/**
 * Shares out an archive's room. It must hold two sets of snapshots while the newer is copied, and
 * the rest is <i>spare</i>, for logs and older chapters.
 *
 * @param maxBytes the operator's bound, or 0 for one that grows with the heap
 * @param heapBytes the size of one snapshot of every stripe
 * @param peakBytes the largest such size of any moment in the archive. A heap that is emptied by
 *     mistake must not push out the moments that could undo that.
 */
public record Budget(long maxBytes, long heapBytes, long peakBytes) {
  private static final long LEAST_DEFAULT_BYTES = 1L << 30;
  private static final int DEFAULT_HEAPS = 8;
  private static final long SHORT_LOG_BYTES = 64 << 20;

  public long limitBytes() {
    long defaultBytes = DEFAULT_HEAPS * Math.max(heapBytes, peakBytes);
    return maxBytes != 0 ? maxBytes : Math.max(LEAST_DEFAULT_BYTES, defaultBytes);
  }

  /** Returns whether snapshots must be copied far more often than is good, if they fit at all. */
  public boolean isTight() {
    return spareBytes() < heapBytes;
  }

  /** Returns how much log calls for new snapshots. That also bounds the time of a restore. */
  long renewalBytes() {
    return Math.min(Math.max(SHORT_LOG_BYTES, 2 * heapBytes), spareBytes() / 4);
  }

  /** Returns how long the log may get, and leave room for what comes during the next snapshots. */
  long longestLogBytes() {
    return spareBytes() / 2;
  }

  long logFileBytes() {
    return limitBytes() / 64;
  }

  private long spareBytes() {
    return limitBytes() - 2 * heapBytes;
  }
}
