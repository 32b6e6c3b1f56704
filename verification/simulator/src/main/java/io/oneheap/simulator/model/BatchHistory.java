package io.oneheap.simulator.model;

import io.oneheap.protocol.Partitions;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Every batch, and what is known to have become of it. It takes no server's word. A batch counts as
 * saved from the moment that a thread was entitled to believe so, and must then really be saved.
 */
public final class BatchHistory {
  /** Stands for whatever made an object's first image. */
  public final KnownBatch origin = new KnownBatch(0, 0);

  private final World world;
  private final Owners owners;
  private final Map<String, KnownBatch> batches = new HashMap<>(Map.of(origin.marker, origin));
  private final Map<Long, Floor> floorsOfLocks = new HashMap<>();

  /** The objects in which saved batches have stored markers. */
  private final Set<Long> marked = new LinkedHashSet<>();

  private long instants;

  public BatchHistory(World world, Owners owners) {
    this.owners = owners;
    this.world = world;
    origin.fate = KnownBatch.Fate.SAVED;
  }

  /** Returns a number above all earlier ones. Unlike the time, it never ties. */
  long instant() {
    return ++instants;
  }

  /**
   * Starts a batch that will store its marker in these objects, and in the cells that it writes.
   */
  public KnownBatch newBatch(long... markedObjects) {
    KnownBatch batch = new KnownBatch(batches.size(), world.nowNanos());
    batch.markedObjects = markedObjects;
    batches.put(batch.marker, batch);
    return batch;
  }

  public @Nullable KnownBatch batchOf(@Nullable Object marker) {
    return marker instanceof String text ? batches.get(text) : null;
  }

  /** Returns the batches whose markers are in a text. */
  public List<KnownBatch> batchesIn(String text) {
    List<KnownBatch> found = new ArrayList<>();
    for (int at = text.indexOf(KnownBatch.MARK);
        at >= 0;
        at = text.indexOf(KnownBatch.MARK, at + 1)) {
      KnownBatch batch =
          batchOf(text.substring(at, Math.min(text.length(), at + KnownBatch.MARKER_CHARS)));
      if (batch != null) {
        found.add(batch);
      }
    }
    return found;
  }

  /** Returns what the lock's next holder must see. */
  Floor floorOf(long lock) {
    return floorsOfLocks.computeIfAbsent(lock, unused -> new Floor());
  }

  /** Notes that a thread was told that the batch is saved, or was shown it as if it were. */
  public void saved(KnownBatch batch, String thread) {
    if (batch.fate == KnownBatch.Fate.SAVED) {
      return;
    }
    Promise.HONEST_FAILURES.check(
        batch.fate != KnownBatch.Fate.FAILED, "%s relies on %s, which had failed", thread, batch);
    for (long object : batch.markedObjects) {
      checkForced(batch, object, thread);
    }
    for (LockedCell.Version version : batch.versions) {
      if (!version.content.isEmpty()) {
        checkForced(batch, version.cell.object, thread);
      }
    }
    batch.builtOn.forEach(earlier -> saved(earlier, thread));
    batch.fate = KnownBatch.Fate.SAVED;
    batch.savedByNanos = world.nowNanos();
    for (LockedCell.Version version : batch.versions) {
      LockedCell.Version parent = Objects.requireNonNull(version.parent);
      Promise.ONE_WRITER.check(
          parent.next == null, "%s and %s both replace %s", parent.next, version, parent);
      parent.next = version;
      checkNotMissed(parent);
    }
    batch.locks.forEach(lock -> floorOf(lock).raise(batch.floor));
  }

  private void checkForced(KnownBatch batch, long object, String thread) {
    marked.add(object);
    int stripe = owners.of(object);
    Promise.SAVED_ON_TWO_DISKS.check(
        owners.hasMovedSince(object, batch.begunAtNanos)
            ? owners.everOf(object).anyMatch(owner -> batch.disksOn(owner) >= 2)
            : batch.disksOn(stripe) >= 2,
        "%s relies on %s, which %d servers of stripe %d have forced",
        thread,
        batch,
        batch.disksOn(stripe),
        stripe);
  }

  /** A source may erase what it has given. So by then, its target must have had it on two disks. */
  public void checkTaken(int target, Partitions taken, LongFunction<String> bodyOf) {
    for (long object : marked) {
      for (KnownBatch batch : batchesIn(taken.hold(object) ? bodyOf.apply(object) : "")) {
        Promise.SAVED_ON_TWO_DISKS.check(
            batch.wasOnTwoDisks(target, owners.movedAtNanos(object)),
            "%s was given to stripe %d before two of its servers had forced it",
            batch,
            target);
      }
    }
  }

  /** Notes that a thread was told that the batch is not saved. */
  void failed(KnownBatch batch, String thread) {
    Promise.HONEST_FAILURES.check(
        batch.fate != KnownBatch.Fate.SAVED,
        "%s was told that %s failed, but it is saved",
        thread,
        batch);
    batch.fate = KnownBatch.Fate.FAILED;
  }

  /** Notes that a thread was shown a version while it held the cell's lock. */
  void wasCurrent(LockedCell.Version version, long instant) {
    version.currentAt = Math.max(version.currentAt, instant);
    checkNotMissed(version);
  }

  private static void checkNotMissed(LockedCell.Version version) {
    Promise.ACQUIRER_SEES_EARLIER_RELEASES.check(
        version.next == null || version.currentAt < version.next.batch.publishedAt,
        "a holder of the lock was shown %s after the release of %s",
        version,
        version.next);
  }
}
