package io.oneheap.replication.storage;

import io.oneheap.replication.base.ReplicaSettings;

/**
 * Estimates what a restart would have to replay, and says what keeps that within a bound. A
 * snapshot begins by two thirds of the bound, and should end within the last third.
 *
 * <p>Costs are in bytes of large records, which are replayed at about 300 MB a second.
 */
final class ReplayCost {
  /** What any record costs beside its bytes, mostly in cache misses. */
  private static final int RECORD_COST = 384;

  /** With the default settings, this gives 12 GiB, or about 45 s. */
  private static final double BOUND_PER_LEAST_LOG = 192;

  private final double bound;

  // What all records have cost: so far, at the latest snapshot, and at the last that was begun.
  private long total;
  private long atLatest;
  private long atBegun;

  ReplayCost(ReplicaSettings settings) {
    bound = BOUND_PER_LEAST_LOG * settings.snapshotAfterBytes();
  }

  void applied(int recordBytes) {
    total += RECORD_COST + (long) recordBytes;
  }

  /** Counts work that the records' sizes do not show. */
  void worked(long extraBytes) {
    total += extraBytes;
  }

  void snapshotLoaded() {
    atLatest = total;
  }

  /** Returns what to run if that snapshot is completed. */
  Runnable snapshotBegun() {
    long then = total;
    atBegun = then;
    return () -> atLatest = Math.max(atLatest, then);
  }

  /** A {@code slack} above 1 has it begin that much earlier. */
  boolean callsForSnapshot(double slack) {
    return slack * (total - atLatest) > bound * 2 / 3;
  }

  /** Returns whether the snapshot under way would end too late at its pace so far. */
  boolean isSnapshotLate(long writtenBytes, long expectedBytes) {
    return writtenBytes < expectedBytes * Math.min(1, (total - atBegun) / (bound / 3));
  }
}
