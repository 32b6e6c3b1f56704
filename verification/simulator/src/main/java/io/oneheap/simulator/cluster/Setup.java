package io.oneheap.simulator.cluster;

import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.simulator.model.Placement;
import io.oneheap.simulator.world.World;
import io.oneheap.stripe.settings.GarbageSettings;
import io.oneheap.stripe.settings.ServerSettings;

/**
 * The sizes and settings of one simulation.
 *
 * @param drift how far each process's clock may run fast or slow
 * @param tickNanos how often servers run their timers
 * @param spareBytes how much each store may grow after the first objects are made
 */
public record Setup(
    Placement placement,
    int groups,
    int buckets,
    double drift,
    long tickNanos,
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
          Placement.inTurn(1),
          3,
          2,
          0,
          ServerSettings.TICK_NANOS,
          30 * World.SECOND,
          ROOMY,
          replica(16 << 10, 32 << 10),
          GarbageSettings.DEFAULTS);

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

  public int stripes() {
    return placement.stripes();
  }

  /** Gives each stripe a group at least. */
  public Setup withStripes(int count) {
    return withPlacement(Placement.inTurn(count)).withGroups(Math.max(groups, count));
  }

  /** Moves one object, named as in {@link Placement}. */
  public Setup withPlace(String object, int stripe) {
    return withPlacement(placement.with(object, stripe));
  }

  private Setup withPlacement(Placement places) {
    return new Setup(
        places, groups, buckets, drift, tickNanos, timeLimitNanos, spareBytes, replica, garbage);
  }

  public Setup withGroups(int count) {
    return new Setup(
        placement, count, buckets, drift, tickNanos, timeLimitNanos, spareBytes, replica, garbage);
  }

  public Setup withBuckets(int count) {
    return new Setup(
        placement, groups, count, drift, tickNanos, timeLimitNanos, spareBytes, replica, garbage);
  }

  public Setup withTick(long nanos) {
    return new Setup(
        placement, groups, buckets, drift, nanos, timeLimitNanos, spareBytes, replica, garbage);
  }

  public Setup withTimeLimit(long nanos) {
    return new Setup(
        placement, groups, buckets, drift, tickNanos, nanos, spareBytes, replica, garbage);
  }

  public Setup withSpareBytes(long bytes) {
    return new Setup(
        placement, groups, buckets, drift, tickNanos, timeLimitNanos, bytes, replica, garbage);
  }

  public Setup withGarbage(GarbageSettings settings) {
    return new Setup(
        placement,
        groups,
        buckets,
        drift,
        tickNanos,
        timeLimitNanos,
        spareBytes,
        replica,
        settings);
  }

  public Setup withReplica(ReplicaSettings settings) {
    return new Setup(
        placement,
        groups,
        buckets,
        drift,
        tickNanos,
        timeLimitNanos,
        spareBytes,
        settings,
        garbage);
  }
}
