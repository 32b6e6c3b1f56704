package io.oneheap.node.section;

import io.oneheap.node.engine.link.Stamps;
import io.oneheap.node.engine.link.Timeline;
import io.oneheap.node.object.Handle;

/**
 * What a strand's earlier reads of fields have settled for the next: which copies it may show, that
 * the lease is good, and which objects its section has listed. This refers to nothing in the heap,
 * and so may outlive its strand.
 */
public final class NotedReads {
  private static final int PLACES = 16;

  // Woven code ends a call by clearing one of these, since a store cannot overflow the stack.
  final boolean[] inCall = {false};
  final boolean[] inRendering = {false};

  public final Seal seal = new Seal(inRendering);

  /** The id of the thread that uses this. The runtime sets it. */
  public long threadId;

  /** The {@link Timeline#bitOf bit} of each object that the moment has shown. */
  public long shown;

  /** The runtime sets this at a sleep or a wait, for {@link EarlyReads}. */
  public boolean hasPaused;

  /** Whether {@link Strand#expose} has anything to do. */
  public boolean hasUnexposedHold;

  /** The newest stamp that a read may show. */
  private long limit;

  /** The set of the stripes that have reached that stamp, and whose leases were checked. */
  private long stripes;

  /** The set of the stripes for whose leases a lock or a snapshot answers, even outside a call. */
  private long vouched;

  /** That holds until the node's floor passes this. */
  private long highestFloor;

  /** Whether the first read of each object must go into a section's list. */
  private boolean isListing;

  /** Some that have. An id counts only while its place's bit is set in {@link #used}. */
  private final long[] listed = new long[PLACES];

  private int used;

  private final Stamps stamps;
  private final EarlyReads early;

  NotedReads(Stamps stamps, EarlyReads early) {
    this.early = early;
    this.stamps = stamps;
  }

  /** Notes the read of the copy that was just loaded, or returns false if that takes more. */
  public boolean tryToAdd(Handle handle) {
    long id = handle.id();
    boolean suits =
        handle.since <= limit
            && !handle.watched
            && (stripes >>> handle.stripe & 1) != 0
            && (inCall[0] || inRendering[0] || isVouchedFor(handle))
            && !early.locks.any()
            && (!isListing || isListed(id));
    if (suits) {
      shown |= Timeline.bitOf(id);
    }
    return suits;
  }

  private boolean isVouchedFor(Handle handle) {
    return (vouched >>> handle.stripe & 1) != 0 && stamps.floor() <= highestFloor;
  }

  public boolean isInCall() {
    return inCall[0];
  }

  public boolean isInRendering() {
    return inRendering[0];
  }

  /** Notes a read that took the full path. */
  void add(Handle handle, long newest, long vouchedStripes, long floor, boolean listing) {
    if (newest != limit) {
      forgetStripes(); // They were checked against another stamp.
    }
    limit = newest;
    stripes |= 1L << handle.stripe;
    vouched = vouchedStripes;
    highestFloor = floor;
    isListing = listing;
    int place = placeOf(handle.id());
    listed[place] = handle.id();
    used |= 1 << place;
  }

  /** Call this whenever the moment changes, or the sections for which reads are listed. */
  void forget() {
    forgetStripes();
    used = 0;
  }

  /** Call this whenever the floor or the moment's stamp rises. */
  void forgetStripes() {
    stripes = 0;
  }

  private boolean isListed(long id) {
    int place = placeOf(id);
    return listed[place] == id && (used & 1 << place) != 0;
  }

  private static int placeOf(long id) {
    return Timeline.placeOf(id) & (PLACES - 1);
  }
}
