package io.oneheap.node.section;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Mode;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What an atomic body has read under locks that it gave back at once. The first read of each place
 * counts, since the body may still be using that value. But a body may look first, and then take a
 * lock and read again. While it is inside that lock, its first read there counts instead. Only the
 * strand's own thread uses this, apart from what is marked for its tasks.
 */
public final class BodyReads {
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
  private @Nullable Map<Handle, EntryReads> collections;
  private @Nullable KeyReads keys;

  /** The digests that its tasks have first seen, by place. Null until it hands one over. */
  private @Nullable Map<Long, Long> ofTasks;

  BodyReads(Strand strand) {
    this.strand = strand;
  }

  /** Precedes handing a task over. */
  void openToTasks() {
    if (ofTasks == null) {
      ofTasks = new ConcurrentHashMap<>();
      keys = keys();
      collections = collections != null ? collections : new ConcurrentHashMap<>();
    }
  }

  /** Does {@link #saw} on a task's thread. */
  public void taskSaw(long id, int slot, long digest) {
    requireNonNull(ofTasks).putIfAbsent(placeOf(id, slot), digest);
  }

  /** Does {@link #sawEntry} on a task's thread. */
  public void taskSawEntry(Handle collection, Slots version, Object key) {
    notesOf(collection).saw(version, key, false, 0);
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
    if (read == null || read.writeLocks >= strand.holds.writeCount()) {
      return;
    }
    long present = digest.getAsLong();
    if (!hasChanged(id, slot, present)) {
      read.writeLocks = strand.holds.writeCount();
      return;
    }
    Handle lock = furtherLock(read.writeLocks, strand.holds.writeCount(), ownLock);
    if (lock != null) {
      read.digest = present;
      read.under = lock;
      read.writeLocks = strand.holds.writeCount();
    }
  }

  /**
   * Returns the outermost lock that the program is inside, of those taken between two reads. The
   * body had {@code from} write locks at one, and {@code to} at the other.
   */
  @Nullable Handle furtherLock(int from, int to, long except) {
    // A shipped body's locks are its run's. It goes back to its caller if it is refused.
    if (to <= from || strand.shipped != null) {
      return null;
    }
    return strand.holds.all().stream()
        .filter(hold -> hold.mode == Mode.WRITE)
        .limit(to)
        .skip(from)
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

  /** A task finds this made already. */
  public KeyReads keys() {
    keys = keys != null ? keys : new KeyReads();
    return keys;
  }

  public int writeLocks() {
    return strand.holds.writeCount();
  }

  /** A task's read counts as one that came before all the body's locks. */
  private @Nullable Read readOf(long id, int slot) {
    Long ofTask = ofTasks == null ? null : ofTasks.get(placeOf(id, slot));
    if (ofTask != null) {
      saw(id, slot, ofTask, 0);
    }
    return reads == null ? null : reads.get(placeOf(id, slot));
  }

  /** Follows a read of a skip list or a copy-on-write list. */
  public void sawEntry(Handle collection, Slots version, Object key, boolean givesValue) {
    notesOf(collection).saw(version, key, givesValue, strand.holds.writeCount());
  }

  private EntryReads notesOf(Handle collection) {
    if (collections == null) {
      collections = new ConcurrentHashMap<>();
    }
    return collections.computeIfAbsent(collection, any -> new EntryReads(this));
  }

  /** Returns null unless the body has read such a collection. */
  public @Nullable EntryReads of(Handle collection) {
    return collections == null ? null : collections.get(collection);
  }

  private static long placeOf(long id, int slot) {
    return HashCommon.murmurHash3(id) + slot;
  }
}
