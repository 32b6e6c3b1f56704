package io.oneheap.simulator.cluster;

import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.simulator.world.World;
import io.oneheap.stripe.settings.GarbageSettings;

/**
 * The sizes and settings of one simulation.
 *
 * @param drift how far each process's clock may run fast or slow
 * @param spareBytes how much the store may grow after the first objects are made
 */
public record Setup(
    int groups,
    int buckets,
    double drift,
    long timeLimitNanos,
    long spareBytes,
    ReplicaSettings replica,
    GarbageSettings garbage) {
  public static final long ROOMY = 1L << 40;

  /** A node's clock may run a tenth slower than a server's, so each gets half of that. */
  public static final double MAX_DRIFT = 0.05;

  /** The product's times, with files small enough that a short run fills and recycles them. */
  public static final Setup PLAIN =
      new Setup(
          3, 2, 0, 30 * World.SECOND, ROOMY, replica(16 << 10, 32 << 10), GarbageSettings.DEFAULTS);

  public static ReplicaSettings replica(int segmentBytes, long snapshotAfterBytes) {
    ReplicaSettings defaults = ReplicaSettings.DEFAULTS;
    return new ReplicaSettings(
        defaults.silenceNanos(),
        defaults.blockBytes(),
        segmentBytes,
        segmentBytes,
        defaults.windowBytes(),
        snapshotAfterBytes,
        snapshotAfterBytes,
        defaults.snapshotBytesPerSecond(),
        defaults.lowDiskBytes());
  }

  public Setup withGroups(int count) {
    return new Setup(count, buckets, drift, timeLimitNanos, spareBytes, replica, garbage);
  }

  public Setup withBuckets(int count) {
    return new Setup(groups, count, drift, timeLimitNanos, spareBytes, replica, garbage);
  }

  public Setup withTimeLimit(long nanos) {
    return new Setup(groups, buckets, drift, nanos, spareBytes, replica, garbage);
  }

  public Setup withSpareBytes(long bytes) {
    return new Setup(groups, buckets, drift, timeLimitNanos, bytes, replica, garbage);
  }

  public Setup withReplica(ReplicaSettings settings) {
    return new Setup(groups, buckets, drift, timeLimitNanos, spareBytes, settings, garbage);
  }
}
