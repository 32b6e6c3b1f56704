package io.oneheap.replication.base;

/**
 * A replica's sizes and times. Servers of one stripe need not agree on them.
 *
 * @param silenceNanos how long a peer may be silent before it is taken for gone
 * @param blockBytes where a block of records ends, and a larger record is split
 * @param segmentBytes the size of a log file; the first few are smaller
 * @param cacheBytes how much of the forced log stays in memory for mirrors that lag
 * @param windowBytes how much a mirror may have been sent and not yet have forced
 * @param lagBytes how much log is kept for a mirror that is behind, or twice the snapshot if more
 * @param snapshotAfterBytes how much log calls for a snapshot, or the last one's size if more. It
 *     also scales the bound on a replay, which may call for one sooner
 * @param snapshotBytesPerSecond the pace of sending a snapshot, and the fastest of writing one
 * @param lowDiskBytes the free space below which the status warns
 */
public record ReplicaSettings(
    long silenceNanos,
    int blockBytes,
    int segmentBytes,
    long cacheBytes,
    long windowBytes,
    long lagBytes,
    long snapshotAfterBytes,
    long snapshotBytesPerSecond,
    long lowDiskBytes) {

  /** What a server runs with. */
  public static final ReplicaSettings DEFAULTS =
      new ReplicaSettings(
          500_000_000,
          256 << 10,
          16 << 20,
          32 << 20,
          8 << 20,
          1L << 30,
          64 << 20,
          200 << 20,
          1L << 30);

  public static final int MAX_BLOCK_BYTES = 1 << 20;

  public ReplicaSettings {
    if (silenceNanos <= 0 || segmentBytes < 16 || windowBytes <= 0 || snapshotBytesPerSecond <= 0) {
      throw new IllegalArgumentException("A replica's times, sizes and pace must be positive.");
    }
    if (blockBytes <= 0 || blockBytes > MAX_BLOCK_BYTES) {
      throw new IllegalArgumentException("blockBytes must be from 1 to " + MAX_BLOCK_BYTES + ".");
    }
  }

  public ReplicaSettings withCacheOfAtMost(long bytes) {
    return new ReplicaSettings(
        silenceNanos,
        blockBytes,
        segmentBytes,
        Math.min(cacheBytes, bytes),
        windowBytes,
        lagBytes,
        snapshotAfterBytes,
        snapshotBytesPerSecond,
        lowDiskBytes);
  }

  public ReplicaSettings withSnapshotAfterBytes(long bytes) {
    return new ReplicaSettings(
        silenceNanos,
        blockBytes,
        segmentBytes,
        cacheBytes,
        windowBytes,
        lagBytes,
        bytes,
        snapshotBytesPerSecond,
        lowDiskBytes);
  }
}
