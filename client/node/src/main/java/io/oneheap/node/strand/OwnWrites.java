package io.oneheap.node.strand;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * The objects that a thread's latest batches wrote, and those batches' stamps. They are left out of
 * its floor: they are so new that its next read on any other stripe would have to wait.
 *
 * <p>No good copy lacks such a write, so only an old version can. A moment that is pinned below the
 * write therefore reads that object as of the write.
 */
final class OwnWrites {
  /** A power of two. By the time a write drops out, every stripe has mostly passed its stamp. */
  private static final int KEPT = 16;

  // They take no room until the first write.
  private long[] ids = {};
  private long[] stamps = {};
  private int next;
  private long newestStamp;

  long newestStamp() {
    return newestStamp;
  }

  /** Returns the stamp of the write that drops out, to which the floor must rise, or 0. */
  long add(long id, long stamp) {
    if (ids.length == 0) {
      ids = new long[KEPT];
      stamps = new long[KEPT];
    }
    long dropped = stamps[next];
    ids[next] = id;
    stamps[next] = stamp;
    next = (next + 1) & (KEPT - 1);
    newestStamp = Math.max(newestStamp, stamp);
    return dropped;
  }

  /** Returns the stamp of each object's last write, if that came after a moment. */
  Long2LongMap after(long moment) {
    if (newestStamp <= moment) {
      return Long2LongMaps.EMPTY_MAP;
    }
    Long2LongMap later = new Long2LongOpenHashMap();
    for (int i = 0; i < ids.length; i++) {
      if (stamps[i] > Math.max(moment, later.get(ids[i]))) {
        later.put(ids[i], stamps[i]);
      }
    }
    return later;
  }
}
