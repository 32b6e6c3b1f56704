package io.oneheap.store.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts the bytes that records make the store read, write or move. A record's own size says little
 * of that: a few bytes can move all of a large object. No result depends on these counts, and any
 * thread may ask for them.
 */
public final class StoreWork {
  /** Moving all of a smaller object takes a few microseconds. */
  public static final int LARGE_BYTES = 128 << 10;

  /** Changes that were cheap can turn costly, so each is expected to move this share at least. */
  private static final int LEAST_SHARE = 64;

  /** A record is replayed at about 300 MB a second, and memory moves this much faster. */
  private static final int MOVED_PER_LOGGED = 8;

  /** What every record is allowed beside its size, in bytes of log. */
  private static final int USUAL_BYTES = 256;

  /** What the next change to each large object is expected to move. */
  private final Map<Long, Long> expected = new ConcurrentHashMap<>();

  /** The large objects that the present record has changed. */
  private final LongList changed = new LongArrayList();

  private final LongList changedSizes = new LongArrayList();
  private long movedBytes;
  private int recordBytes;
  private volatile long extraBytes;

  void moved(int bytes) {
    movedBytes += bytes;
  }

  public void beginRecord(int bytes) {
    movedBytes = 0;
    recordBytes = bytes;
  }

  /** Notes that the present record changes an object. One that does not exist has size 0. */
  public void changed(long id, int oldSize, int size) {
    if (size >= LARGE_BYTES) {
      changed.add(id);
      changedSizes.add(size);
    } else {
      removed(id, oldSize);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Records are applied one at a time.
  public void endRecord() {
    long extra = movedBytes / MOVED_PER_LOGGED - recordBytes - USUAL_BYTES;
    if (extra > 0) {
      extraBytes += extra;
    }
    // Its own bytes are written once, as when it creates the object.
    long share = (movedBytes - recordBytes) / Math.max(1, changed.size());
    for (int i = 0; i < changed.size(); i++) {
      long now = Math.max(share, changedSizes.getLong(i) / LEAST_SHARE);
      // Cheap and costly changes may take turns, so a costly one fades slowly.
      expected.merge(changed.getLong(i), now, (old, fresh) -> Math.max(fresh, old - old / 8));
    }
    changed.clear();
    changedSizes.clear();
  }

  /** Notes an object that no record has made. */
  public void loaded(long id, int size) {
    if (size >= LARGE_BYTES) {
      expected.put(id, (long) size / LEAST_SHARE);
    }
  }

  public void removed(long id, int size) {
    if (size >= LARGE_BYTES) {
      expected.remove(id);
    }
  }

  public void clear() {
    expected.clear();
  }

  /** Returns what a change to these objects is expected to move, or 0 if none is large. */
  public long expectedBytes(LongList ids) {
    long bytes = 0;
    for (int i = 0; i < ids.size() && !expected.isEmpty(); i++) {
      bytes += expected.getOrDefault(ids.getLong(i), 0L);
    }
    return bytes;
  }

  /**
   * Returns what all records have cost beyond their size, as the bytes of log that cost as much.
   */
  public long extraBytes() {
    return extraBytes;
  }
}
