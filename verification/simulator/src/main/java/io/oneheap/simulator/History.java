package io.oneheap.simulator;

import io.oneheap.simulator.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Every batch, and what is known to have become of it. It takes no server's word. A batch counts as
 * saved from the moment that a thread was entitled to believe so, and must then really be saved.
 */
final class History {
  /** Stands for whatever made an object's first image. */
  final Batch origin = new Batch(0);

  private final World world;
  private final Map<String, Batch> batches = new HashMap<>(Map.of(origin.marker, origin));
  private final Map<Long, Floor> floorsOfLocks = new HashMap<>();
  private long instants;

  History(World world) {
    this.world = world;
    origin.fate = Batch.Fate.SAVED;
  }

  /** Returns a number above all earlier ones. Unlike the time, it never ties. */
  long instant() {
    return ++instants;
  }

  Batch newBatch() {
    Batch batch = new Batch(batches.size());
    batches.put(batch.marker, batch);
    return batch;
  }

  @Nullable Batch batchOf(@Nullable Object marker) {
    return marker instanceof String text ? batches.get(text) : null;
  }

  /** Returns what the lock's next holder must see. */
  Floor floorOf(long lock) {
    return floorsOfLocks.computeIfAbsent(lock, unused -> new Floor());
  }

  /** Notes that a thread was told that the batch is saved, or was shown it as if it were. */
  void saved(Batch batch, String thread) {
    if (batch.fate == Batch.Fate.SAVED) {
      return;
    }
    Promise.HONEST_FAILURES.check(
        batch.fate != Batch.Fate.FAILED, "%s relies on %s, which had failed", thread, batch);
    Promise.SAVED_ON_TWO_DISKS.check(
        Integer.bitCount(batch.forcedOn) >= 2,
        "%s relies on %s, which %d servers have forced",
        thread,
        batch,
        Integer.bitCount(batch.forcedOn));
    batch.builtOn.forEach(earlier -> saved(earlier, thread));
    batch.fate = Batch.Fate.SAVED;
    batch.savedByNanos = world.nowNanos();
    for (Cell.Version version : batch.versions) {
      Cell.Version parent = Objects.requireNonNull(version.parent);
      Promise.ONE_WRITER.check(
          parent.next == null, "%s and %s both replace %s", parent.next, version, parent);
      parent.next = version;
      checkNotMissed(parent);
    }
    batch.locks.forEach(lock -> floorOf(lock).raise(batch.floor));
  }

  /** Notes that a thread was told that the batch is not saved. */
  void failed(Batch batch, String thread) {
    Promise.HONEST_FAILURES.check(
        batch.fate != Batch.Fate.SAVED,
        "%s was told that %s failed, but it is saved",
        thread,
        batch);
    batch.fate = Batch.Fate.FAILED;
  }

  /** Notes that a thread was shown a version while it held the cell's lock. */
  void wasCurrent(Cell.Version version, long instant) {
    version.currentAt = Math.max(version.currentAt, instant);
    checkNotMissed(version);
  }

  private static void checkNotMissed(Cell.Version version) {
    Promise.ACQUIRER_SEES_EARLIER_RELEASES.check(
        version.next == null || version.currentAt < version.next.batch.publishedAt,
        "a holder of the lock was shown %s after the release of %s",
        version,
        version.next);
  }
}
