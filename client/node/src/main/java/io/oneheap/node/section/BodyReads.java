package io.oneheap.node.section;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Mode;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What an atomic body has read under locks that it gave back at once. The first read of each place
 * counts, since the body may still be using that value. But a body may look first, and then take a
 * lock and read again. While it is inside that lock, its first read there counts instead. Only the
 * strand's own thread uses this.
 */
public final class BodyReads {
  /**
   * A collection with one lock, as the body first read it, and as it then locked it to write.
   *
   * @param writeLocks how many the strand had at that read
   */
  public record Whole(Slots read, int writeLocks, @Nullable Slots locked) {}

  /** The read that counts for a place. */
  private static final class Read {
    long digest;

    /** How many write locks the strand had at its latest read. A body only adds to those. */
    int writeLocks;

    /** Set if this has replaced a read of another value. It then counts only inside this lock. */
    @Nullable Handle under;

    Read(long digest, int writeLocks) {
      this.digest = digest;
      this.writeLocks = writeLocks;
    }
  }

  private final Strand strand;
  private @Nullable Long2ObjectMap<Read> reads;
  private @Nullable Map<Handle, Whole> wholes;

  BodyReads(Strand strand) {
    this.strand = strand;
  }

  public void saw(long id, int slot, long digest) {
    saw(id, slot, digest, strand.holds.writeCount());
  }

  private void saw(long id, int slot, long digest, int writeLocks) {
    reads = reads != null ? reads : new Long2ObjectOpenHashMap<>(4);
    reads.putIfAbsent(placeOf(id, slot), new Read(digest, writeLocks));
  }

  public boolean hasRead(long id, int slot) {
    return readOf(id, slot) != null;
  }

  /** Follows a later read that gives the program the value. {@code ownLock} is the place's. */
  public void sawAgain(long id, int slot, LongSupplier digest, long ownLock) {
    Read read = readOf(id, slot);
    // A shipped body's locks are its run's. It goes back to its caller if it is refused.
    if (read == null || read.writeLocks >= strand.holds.writeCount() || strand.shipped != null) {
      return;
    }
    long present = digest.getAsLong();
    if (!hasChanged(id, slot, present)) {
      read.writeLocks = strand.holds.writeCount();
      return;
    }
    Handle lock = outermostLockAfter(read.writeLocks, ownLock);
    if (lock != null) {
      read.digest = present;
      read.under = lock;
      read.writeLocks = strand.holds.writeCount();
    }
  }

  private @Nullable Handle outermostLockAfter(int writeLocks, long except) {
    return strand.holds.all().stream()
        .filter(hold -> hold.mode == Mode.WRITE)
        .skip(writeLocks)
        .map(hold -> hold.lock.handle)
        .filter(lock -> lock.id() != except && isInside(lock))
        .findFirst()
        .orElse(null);
  }

  /** The body keeps a lock that the program has left. */
  private boolean isInside(Handle lock) {
    Hold hold = strand.holds.on(lock);
    return hold != null && (hold.depth > 1 || !strand.holds.kept.contains(lock));
  }

  /** Tells whether a place that the body has read holds something else now. */
  public boolean hasChanged(long id, int slot, long digest) {
    Read read = readOf(id, slot);
    return read != null && (read.digest != digest || (read.under != null && !isInside(read.under)));
  }

  public void forget(long id, int slot) {
    if (reads != null) {
      reads.remove(placeOf(id, slot));
    }
  }

  private @Nullable Read readOf(long id, int slot) {
    return reads == null ? null : reads.get(placeOf(id, slot));
  }

  public void sawWhole(Handle collection, Slots version) {
    wholes = wholes != null ? wholes : new HashMap<>();
    wholes.putIfAbsent(collection, new Whole(version, strand.holds.writeCount(), null));
  }

  /** Tells whether the body has taken a write lock since it first read such a collection. */
  public boolean hasLockedSince(Handle collection) {
    Whole whole = whole(collection);
    return whole != null && whole.writeLocks < strand.holds.writeCount();
  }

  /** Does {@link #sawAgain} for one entry of a collection that the body has read. */
  public void sawEntryAgain(
      Handle collection, int entry, ToLongFunction<Slots> digest, Slots version, long ownLock) {
    Whole whole = requireNonNull(whole(collection));
    if (!hasRead(collection.id(), entry)) {
      saw(collection.id(), entry, digest.applyAsLong(whole.read), whole.writeLocks);
    }
    sawAgain(collection.id(), entry, () -> digest.applyAsLong(version), ownLock);
  }

  /** Tells whether a later read has found this value, under a lock that the program is still in. */
  public boolean hasSeenAgain(long id, int slot, long digest) {
    Read read = readOf(id, slot);
    return read != null && read.under != null && !hasChanged(id, slot, digest);
  }

  /** Follows taking the write lock of a collection that the body has read and not yet changed. */
  public void locked(Handle collection, Slots version) {
    if (wholes != null) {
      wholes.computeIfPresent(
          collection, (same, whole) -> new Whole(whole.read, whole.writeLocks, version));
    }
  }

  public @Nullable Whole whole(Handle collection) {
    return wholes == null ? null : wholes.get(collection);
  }

  private static long placeOf(long id, int slot) {
    return HashCommon.murmurHash3(id) + slot;
  }
}
