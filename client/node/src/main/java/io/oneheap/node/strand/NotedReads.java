package io.oneheap.node.strand;

import io.oneheap.node.state.Handle;

/**
 * Some objects whose fields a strand has read in its present moment or section. The first read of
 * each has checked the lease and has been noted, so the next needs neither. This refers to nothing
 * in the heap, and so may outlive its strand.
 */
public final class NotedReads {
  private static final int PLACE_BITS = 4;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  // Woven code ends a call by clearing one of these, since a store cannot overflow the stack.
  final boolean[] inCall = {false};
  final boolean[] inRendering = {false};

  /** The id of the thread that uses this. The runtime sets it. */
  public long threadId;

  /** An id counts only while its place's bit is set in {@link #used}. */
  private final long[] ids = new long[1 << PLACE_BITS];

  private int used;
  private long limit;

  /** Whether a lock or a snapshot answers for the lease, even outside a call. */
  private boolean vouched;

  /** Returns whether the copy that was just loaded may be shown with no further step. */
  public boolean covers(Handle handle) {
    int place = placeOf(handle);
    return ids[place] == handle.id()
        && (used & 1 << place) != 0
        && handle.since <= limit
        && (vouched || inCall[0] || inRendering[0]);
  }

  public boolean isInCall() {
    return inCall[0];
  }

  /** Notes a read that could show copies up to the stamp {@code newest}. */
  void add(Handle handle, long newest, boolean isVouched) {
    int place = placeOf(handle);
    ids[place] = handle.id();
    used |= 1 << place;
    limit = newest;
    vouched = isVouched;
  }

  /** Call this whenever the moment changes, or the sections for which reads are noted. */
  void forget() {
    used = 0;
  }

  private static int placeOf(Handle handle) {
    return (int) (handle.id() * GOLDEN_RATIO >>> (Long.SIZE - PLACE_BITS));
  }
}
