package io.oneheap.node.section;

import io.oneheap.node.object.Dependencies;
import io.oneheap.node.object.Horizon;
import io.oneheap.node.object.KeptVersion;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The objects that one thread has read in a section or task, and what it saw of each at first. Only
 * that thread adds to the list, and it takes no lock for most reads. Any thread may look.
 */
public final class ReadList {
  /** Any further object counts as read when the list filled up. */
  public static final int MAX_OBJECTS = 1 << 17;

  private static final int MAX_RECENT = 1 << 12;
  private static final long MAX_OLDER_BYTES = 8 << 20;
  private static final int FILTER_SIZE = 64;
  private static final long[] NO_READS = {};

  /**
   * A version that a moment showed though it was not the latest, and that moment's stamp.
   *
   * @param version null if the list had no room for it
   */
  public record Older(@Nullable KeptVersion version, long stamp) {}

  /**
   * An object's first read.
   *
   * @param isWritten whether the reader has since published a change to the object
   * @param presumedAt if the list was full and the read is only presumed, the stamp of that time
   */
  public record Read(Horizon seen, @Nullable Older older, boolean isWritten, long presumedAt) {
    public static final long LISTED = -1;

    Read(Horizon seen) {
      this(seen, null, false, LISTED);
    }

    /** Returns a read that shows no more than either. */
    Read and(Read other) {
      Horizon first = other.seen.time() < seen.time() ? other.seen : seen;
      boolean keepsOlder =
          other.older == null || (older != null && older.stamp <= other.older.stamp);
      return new Read(
          first, keepsOlder ? older : other.older, isWritten || other.isWritten, LISTED);
    }
  }

  // The latest reads, in order and with some repeats. They hold only numbers, and are reused.
  private int count;
  private long[] ids = NO_READS;
  private long[] times = NO_READS;

  /** For each of those that showed unsaved batches, the batches. Most sections have none. */
  private @Nullable Dependencies @Nullable [] unsaved;

  /** Where an id may be, by its hash. It keeps most repeated reads out of the arrays. */
  private final short[] places = new short[FILTER_SIZE];

  /** Earlier reads, and those with more to say. Most sections have none. Guarded by this. */
  private @Nullable Long2ObjectMap<Read> table;

  /** Stands for every object that is not listed, once the list is full. */
  private @Nullable Read presumed;

  /**
   * The objects that were read from no good copy, and how many have been reported. Guarded by this.
   */
  private @Nullable LongList unfollowed;

  private int reported;
  private boolean hasOlder;
  private long olderBytes;

  /** Call it when no thread is adding. Others may be looking. */
  void clear() {
    count = 0;
    unsaved = null;
    if (table != null || presumed != null || unfollowed != null || hasOlder) {
      clearRest();
    }
  }

  private synchronized void clearRest() {
    table = null;
    presumed = null;
    unfollowed = null;
    reported = 0;
    hasOlder = false;
    olderBytes = 0;
  }

  /** Notes a read. Returns whether it has taken a new place. */
  boolean add(long id, long time, ChangeClock clock) {
    int hash = (int) HashCommon.mix(id) & (FILTER_SIZE - 1);
    int place = places[hash];
    if ((place < count && ids[place] == id) || (count == ids.length && !makeRoom(time, clock))) {
      return false;
    }
    ids[count] = id;
    times[count] = time;
    places[hash] = (short) count++;
    return true;
  }

  private boolean makeRoom(long time, ChangeClock clock) {
    if (presumed == null) {
      synchronized (this) {
        if (count < MAX_RECENT) {
          times = Arrays.copyOf(times, Math.max(16, 2 * count));
          ids = Arrays.copyOf(ids, times.length);
        } else if (table == null || table.size() < MAX_OBJECTS) {
          moveToTable();
        } else {
          presumed = new Read(new Horizon(time, Dependencies.NONE), null, false, clock.stamp());
        }
      }
    }
    return presumed == null;
  }

  private Long2ObjectMap<Read> moveToTable() {
    Long2ObjectMap<Read> all = table();
    for (int i = 0; i < count; i++) {
      if (!all.containsKey(ids[i])) {
        all.put(ids[i], readAt(i));
      }
    }
    count = 0;
    unsaved = null;
    return all;
  }

  private Long2ObjectMap<Read> table() {
    if (table == null) {
      table = new Long2ObjectOpenHashMap<>(4);
    }
    return table;
  }

  /** Notes that the read which was just added showed these unsaved batches. */
  void showed(Dependencies batches) {
    if (unsaved == null || unsaved.length < count) {
      unsaved = unsaved == null ? new Dependencies[ids.length] : Arrays.copyOf(unsaved, ids.length);
    }
    unsaved[count - 1] = batches;
  }

  /** Notes that a read showed an older version than the latest. */
  synchronized void showed(long id, Older older) {
    Read known = first(id);
    if (known != null && known.older == null) {
      olderBytes += older.version == null ? 0 : older.version.weightBytes();
      addUnfollowed(id);
    }
    amend(id, olderBytes > MAX_OLDER_BYTES ? new Older(null, older.stamp) : older, false);
    hasOlder = true;
  }

  /** Notes a read after which the node may hear of no change to the object. */
  public synchronized void addUnfollowed(long id) {
    if (unfollowed == null) {
      unfollowed = new LongArrayList(4);
    }
    if (unfollowed.size() < MAX_OBJECTS) {
      unfollowed.add(id);
    }
  }

  /**
   * Adds the listed objects that are among {@code outdated} to a set, and those that were read from
   * no good copy. It gives each of the latter once, unless it {@code repeats}.
   */
  synchronized void addMissedTo(LongSet missed, LongSet outdated, boolean repeats) {
    for (int i = 0; i < count && !outdated.isEmpty(); i++) {
      if (outdated.contains(ids[i])) {
        missed.add(ids[i]);
      }
    }
    Long2ObjectMap<Read> earlier = table;
    if (earlier != null) {
      outdated.longStream().filter(earlier::containsKey).forEach(missed::add);
    }
    if (unfollowed != null) {
      missed.addAll(unfollowed.subList(repeats ? 0 : reported, unfollowed.size()));
      reported = unfollowed.size();
    }
  }

  synchronized void wrote(long id) {
    amend(id, null, true);
  }

  /** A full list still has room for these, so that its own writes never count against it. */
  private void amend(long id, @Nullable Older older, boolean isWritten) {
    Read read = first(id);
    if (read != null && (read.presumedAt == Read.LISTED || table().size() < 2 * MAX_OBJECTS)) {
      table().put(id, read.and(new Read(read.seen, older, isWritten, Read.LISTED)));
    }
  }

  /** Returns an object's first read, or null if there was none. */
  public synchronized @Nullable Read first(long id) {
    Read read = table == null ? null : table.get(id);
    for (int i = 0; read == null && i < count; i++) {
      read = ids[i] == id ? readAt(i) : null;
    }
    return read == null ? presumed : read;
  }

  private Read readAt(int place) {
    @Nullable Dependencies[] all = unsaved;
    Dependencies seen = all == null || place >= all.length ? null : all[place];
    return new Read(new Horizon(times[place], seen == null ? Dependencies.NONE : seen));
  }

  /** Returns the number of objects, or a little more. */
  public synchronized int size() {
    return count + (table == null ? 0 : table.size());
  }

  boolean isFull() {
    return presumed != null;
  }

  /** Returns whether a read may have missed a change that the node has no date for. */
  boolean mayLackUndated() {
    return hasOlder || isFull();
  }

  synchronized void addIdsTo(LongSet read) {
    for (int i = 0; i < count; i++) {
      read.add(ids[i]);
    }
    if (table != null) {
      read.addAll(table.keySet());
    }
  }

  synchronized void encodeOlder() {
    if (hasOlder) {
      for (Read read : table().values()) {
        if (read.older != null && read.older.version != null) {
          read.older.version.encode();
        }
      }
    }
  }

  /** Takes in those reads of a finished list whose objects it wrote, or those it did not. */
  synchronized void absorb(ReadList finished, boolean written, ChangeClock clock) {
    synchronized (finished) {
      hasOlder |= finished.hasOlder;
      if (written && finished.unfollowed != null) {
        finished.unfollowed.forEach((long id) -> addUnfollowed(id));
      }
      finished
          .moveToTable()
          .forEach(
              (id, read) -> {
                if (read.isWritten != written) {
                  return;
                } else if (table().size() < MAX_OBJECTS || table().containsKey((long) id)) {
                  table().merge((long) id, read, Read::and);
                } else {
                  presume(new Read(read.seen, null, false, clock.stamp()));
                }
              });
      if (finished.presumed != null) {
        presume(finished.presumed);
      }
    }
  }

  private void presume(Read read) {
    if (presumed == null || read.seen.time() < presumed.seen.time()) {
      presumed = read;
    }
  }
}
