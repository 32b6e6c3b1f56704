package io.oneheap.replication.snapshot;

/**
 * Says how much of a snapshot may be made by now. Making it takes the thread that serves requests,
 * so while the log is busy it goes only as fast as is needed to stay well ahead of the log.
 */
final class SnapshotPace {
  private static final double BUSY_LOG_BYTES_PER_SECOND = 1 << 20;
  private static final int BYTES_PER_LOG_BYTE = 4;
  private static final int MAX_SLOWDOWN = 5;
  private static final long PERIOD_NANOS = 20_000_000;

  /**
   * A short change makes a snapshot keep a whole object, so the log's rate does not bound these.
   */
  private static final long MAX_KEPT_BYTES = 128 << 20;

  /** What is not used within this time is lost, or a stalled disk would be followed by a burst. */
  private static final double KEPT_SECONDS = 0.01;

  private final double fullBytesPerSecond;
  private double bytesPerSecond;
  private double dueBytes;
  private long lastNanos;
  private long periodStartNanos;
  private long periodStartPosition;

  SnapshotPace(long fullBytesPerSecond, long nowNanos, long logPosition) {
    this.fullBytesPerSecond = (double) fullBytesPerSecond;
    bytesPerSecond = this.fullBytesPerSecond;
    lastNanos = nowNanos;
    periodStartNanos = nowNanos;
    periodStartPosition = logPosition;
  }

  /**
   * Returns the bytes that are due.
   *
   * @param keptBytes the old versions that the snapshot holds in memory
   * @param isAwaited whether the snapshot is late, or somebody waits for it, as for a backup
   */
  double dueBytes(
      long nowNanos, long logPosition, long madeBytes, long keptBytes, boolean isAwaited) {
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      double logRate = (logPosition - periodStartPosition) * 1e9 / (nowNanos - periodStartNanos);
      double needed = Math.max(BYTES_PER_LOG_BYTE * logRate, fullBytesPerSecond / MAX_SLOWDOWN);
      bytesPerSecond = logRate < BUSY_LOG_BYTES_PER_SECOND ? fullBytesPerSecond : needed;
      periodStartNanos = nowNanos;
      periodStartPosition = logPosition;
    }
    boolean isUrgent = isAwaited || keptBytes > MAX_KEPT_BYTES;
    double rate = isUrgent ? fullBytesPerSecond : Math.min(bytesPerSecond, fullBytesPerSecond);
    dueBytes =
        Math.min(dueBytes + rate * (nowNanos - lastNanos) / 1e9, madeBytes + rate * KEPT_SECONDS);
    lastNanos = nowNanos;
    return dueBytes;
  }
}
