package io.oneheap.node.strand;

import io.oneheap.node.link.Lease;
import io.oneheap.node.link.Timeline;
import io.oneheap.node.state.Dependencies;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.SlotSource;
import io.oneheap.node.state.Slots;
import org.jspecify.annotations.Nullable;

/**
 * Decides which saved state of the heap a thread's reads show. Inside a call on a shared object, a
 * rendering or a snapshot they all show one <i>moment</i>, which is just a stamp. Any other read
 * shows the latest copy.
 *
 * <p>The methods that begin a call or read a copy are for the strand's own thread. They take no
 * lock, send nothing and allocate nothing. The core uses the rest, while that thread is in a call
 * on it.
 */
public final class Viewpoint {
  /** Below every stamp, so no copy suits it. */
  public static final long NOT_OPEN = -1;

  private static final long LATEST = Long.MAX_VALUE;

  private final boolean[] inCall;
  private final boolean[] inRendering;
  private final Timeline timeline;
  private final Lease lease;
  private final Reads reads;
  private final Holds holds;
  private final Queries queries = new Queries();

  public boolean inSnapshot;
  public long stamp = NOT_OPEN;
  public long openedNanos;

  /** Whether the moment has shown something that is no longer so, and must keep its stamp. */
  public boolean isPinned;

  /** What the stripe has been asked about this moment, if anything. */
  public @Nullable Moment moment;

  /**
   * Null until a rendering keeps its moment across a lock. Then these are the only unsaved batches
   * that it shows, since those that the lock has ordered it after would tear it.
   */
  public @Nullable Dependencies shownBatches;

  /** Rises when the moments so far become of no use to forks that have yet to start. */
  int generation;

  /** In a fork, the viewpoint of the call that it is a part of. */
  public @Nullable Viewpoint caller;

  /** Whether a fork of this call has taken a lock, and so may have written or seen later state. */
  private volatile boolean forkHasLocked;

  Viewpoint(Timeline timeline, Lease lease, Reads reads, Holds holds) {
    inCall = reads.noted.inCall;
    inRendering = reads.noted.inRendering;
    this.reads = reads;
    this.timeline = timeline;
    this.lease = lease;
    this.holds = holds;
  }

  /**
   * Begins a call whose reads show one moment, which the first of them opens. Returns the flag to
   * clear when the call ends, or null if the thread's reads already show one.
   */
  public boolean @Nullable [] enterCall() {
    if (isInMoment()) {
      return null;
    }
    beginOutermost();
    inCall[0] = true;
    return inCall;
  }

  /** Like {@link #enterCall}, but neither a wait nor a lock ends a rendering's moment. */
  public boolean @Nullable [] enterRendering() {
    if (inRendering[0] || inSnapshot) {
      return null;
    }
    if (!inCall[0]) {
      beginOutermost();
    }
    inRendering[0] = true;
    return inRendering;
  }

  /**
   * Begins one of a call's {@link Queries}, whose locks then keep the moment as a rendering's do.
   * Returns the flag to clear when it ends, or null if they need not or must not.
   */
  public boolean @Nullable [] enterQuery(long id, int query) {
    if (!inCall[0] || stamp == NOT_OPEN || isFixed() || !queries.add(id, query)) {
      return null;
    }
    queries.isAsking[0] = true;
    return queries.isAsking;
  }

  private void beginOutermost() {
    if (forkHasLocked) {
      forkHasLocked = false;
    }
    generation++;
    close();
  }

  /** Has a call's next read open a new moment, as after a sleep or a wait. */
  public void renew() {
    if (!keepsItsMoment()) {
      close();
    }
  }

  /** Follows a parallel stream, after which the call must see what its forks did under locks. */
  public void afterForks() {
    Viewpoint whole = caller == null ? this : caller;
    if (whole.forkHasLocked && !inSnapshot) {
      forkHasLocked = false;
      close();
    }
  }

  /** Returns whether even volatile state is read as of the moment, and so with no lock. */
  public boolean isFixed() {
    return inSnapshot || ((inRendering[0] || queries.isAsking[0]) && stamp != NOT_OPEN);
  }

  /** Returns the version that this thread would read, or null: then ask the node. */
  public @Nullable Slots clean(Handle handle) {
    long limit = limit();
    Slots version = handle.clean();
    return version != null && shows(handle, limit) ? version : null;
  }

  /** Like {@link #clean}, for one slot. Check {@link #stillShows} after reading that. */
  public @Nullable SlotSource cleanSource(Handle handle) {
    long limit = limit();
    SlotSource source = handle.cleanSource();
    return source != null && shows(handle, limit) ? source : null;
  }

  /**
   * Returns whether a slot that was just read is not too new, as one that changed in place may be.
   */
  public boolean stillShows(Handle handle) {
    return !isInMoment() || handle.since <= stamp;
  }

  /** Returns the {@link SlotSource#decodedValues} of {@link #cleanSource}, or none. */
  public @Nullable Object[] cleanValues(Handle handle) {
    long limit = limit();
    @Nullable Object[] values = handle.cleanValues();
    if (values.length == 0 || !shows(handle, limit)) {
      return Slots.NO_VALUES;
    }
    reads.noted.add(handle, limit, inSnapshot || holds.count() > 0, reads.isListing());
    return values;
  }

  /** Starts a new moment, and does {@link #clean} in it. It always checks the lease. */
  public @Nullable Slots latest(Handle handle) {
    close();
    reads.forgetEarly();
    return isInMoment() || holds.count() == 0 || lease.isValid() ? clean(handle) : null;
  }

  public boolean isInMoment() {
    return inCall[0] || inRendering[0] || inSnapshot;
  }

  /** Returns whether the moment is a call's, which may be that of a loop that never returns. */
  public boolean isInCall() {
    return inCall[0] && !inSnapshot;
  }

  /** Returns whether no wait ends the moment. */
  public boolean keepsItsMoment() {
    return inRendering[0] || inSnapshot;
  }

  /** Returns whether this thread's forks can still read one of its moments. Any thread may ask. */
  public boolean stillShares(Moment own) {
    return isInMoment() && own.generation == generation;
  }

  /** Returns whether the thread is reading that moment, as its own or as a fork's. */
  public boolean reads(Moment shared) {
    return isInMoment() && moment != null && moment.origin.equals(shared);
  }

  /** Reads as another thread does in its moment, until {@link #leave}. */
  public void join(Viewpoint other, long otherStamp) {
    close();
    inCall[0] = other.inCall[0];
    inRendering[0] = other.inRendering[0];
    inSnapshot = other.inSnapshot;
    openedNanos = other.openedNanos;
    stamp = otherStamp;
  }

  /** Ends a fork. The thread may have run it while waiting in a call of its own. */
  public void leave(boolean backInCall) {
    inCall[0] = backInCall;
    inRendering[0] = false;
    inSnapshot = false;
    close();
  }

  public void open(long nowNanos) {
    reads.noted.forget();
    reads.catchUp();
    stamp = timeline.through();
    openedNanos = nowNanos;
  }

  /** Closes the moment, because the thread is now ordered after what it may lack. */
  void restart() {
    if (caller != null) {
      caller.forkHasLocked = true;
    }
    generation++;
    close();
  }

  private void close() {
    reads.noted.forget();
    stamp = NOT_OPEN;
    reads.noted.shown = 0;
    isPinned = false;
    queries.clear();
    if (moment != null) {
      moment = null;
    }
    if (shownBatches != null) {
      shownBatches = null;
    }
  }

  /**
   * Returns the newest stamp that a read may show. Call it before loading the copy: a copy that is
   * followed after that has missed nothing up to the stamp.
   */
  private long limit() {
    if (!isInMoment()) {
      reads.catchUp();
      // The release of a lock checks the lease, and so vouches for what was read under it.
      return holds.count() > 0 || (lease.isValid() && !reads.isEarlyDue()) ? LATEST : NOT_OPEN;
    }
    return stamp != NOT_OPEN ? stamp : tryToOpen();
  }

  private long tryToOpen() {
    long nowNanos = lease.nowNanos();
    if (lease.isValidAt(nowNanos) && !reads.isEarlyDue()) {
      open(nowNanos);
    }
    return stamp;
  }

  /** Call it after loading the copy. The handle's stamp is then that copy's, or a later one. */
  private boolean shows(Handle handle, long limit) {
    boolean suits = handle.since <= limit;
    if (suits) {
      reads.noted.shown |= Timeline.bitOf(handle.id());
      reads.add(handle.id());
    }
    return suits;
  }
}
