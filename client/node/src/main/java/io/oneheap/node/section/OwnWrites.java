package io.oneheap.node.section;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The parts of concurrent collections that a thread has lately written. Its walks show those
 * changes, and no other thread's. Only that thread may use this.
 */
public final class OwnWrites {
  private static final int KEPT = 128;

  /** A ring of ids. It stays empty until the thread writes after it has begun a walk. */
  private long[] ids = {};

  private long count;
  private boolean isRead;

  public void add(long id) {
    if (isRead) {
      ids = ids.length == 0 ? new long[KEPT] : ids;
      ids[(int) (count++ % KEPT)] = id;
    }
  }

  public Since fromNow() {
    isRead = true;
    return new Since();
  }

  /** Those since some point. */
  public final class Since {
    private final LongSet written = new LongOpenHashSet(0);
    private long seen = count;
    private boolean hasMissedSome;

    public boolean mayInclude(long id) {
      hasMissedSome |= count - seen > KEPT;
      for (; !hasMissedSome && seen < count; seen++) {
        written.add(ids[(int) (seen % KEPT)]);
      }
      return hasMissedSome || written.contains(id);
    }

    /** Tells whether it is known to be among them, which it may not be once some were missed. */
    public boolean includes(long id) {
      return mayInclude(id) && written.contains(id);
    }
  }
}
