package io.oneheap.node.strand;

import org.jspecify.annotations.Nullable;

/**
 * Fits a rendering's one moment to its locks, which must show every saved change.
 *
 * <p>A rendering <i>sounds</i> the stripes for their latest stamps: as it opens if it is likely to
 * lock, and otherwise before its first lock. From then on it reads, under any lock, nothing older
 * than those. So it takes effect as if it had held all its locks at that time. A <i>pause</i> is
 * whatever may tell it of later changes, and then it sounds again before its next lock.
 */
public final class Freshness {
  /** What is known of the renderings that begin with one type of object. */
  public static final class Habit {
    private static final int TRIALS = 1000;

    private int renderings;
    private volatile boolean hasLocked;

    /** Counts a rendering, and returns whether it is likely to lock. */
    public boolean begin() {
      renderings = Math.min(TRIALS, renderings + 1);
      return hasLocked || renderings < TRIALS;
    }
  }

  /** Null until the rendering's first read. */
  public @Nullable Habit habit;

  /** Whether that read is waiting for the stripes. */
  public boolean soundsFirst;

  /** The question that the stripes are being asked, if any. */
  public @Nullable Moment sounding;

  private boolean hasSounded;

  /** The set of the stripes that answered. The others were away. */
  private long heard;

  /** Set for a read of volatile state, and in a fork whose caller is under a lock. */
  public boolean isAsIfLocked;

  /** No read under a lock may show an older state than this. */
  long due;

  /** Whether later locks leave that as it is. */
  private boolean isSettled;

  private final Viewpoint view;
  private final Holds holds;

  Freshness(Viewpoint view, Holds holds) {
    this.view = view;
    this.holds = holds;
  }

  /** Notes a pause, if the thread is rendering. */
  public void paused() {
    if (view.isRendering()) {
      expire();
    }
  }

  /** Returns whether a rendering must hear from the stripes before it locks on this set of them. */
  public boolean mustSound(long stripes) {
    return view.isRendering() && !(hasSounded && (stripes & ~heard) == 0);
  }

  /** Ends a sounding, which this set of stripes has answered. */
  public void sounded(long stripes) {
    sounding = null;
    hasSounded = true;
    heard = stripes;
  }

  /** Returns whether the node must see a rendering's first read, to sound the stripes for it. */
  public boolean isOpening() {
    return view.stamp == Viewpoint.NOT_OPEN
        && mustSound(0)
        && (habit == null || soundsFirst)
        && !view.servesCalls();
  }

  /** Returns whether a rendering is reading under a lock that it took without a new moment. */
  boolean isUnderLock() {
    return view.isRendering() && (isAsIfLocked || holds.keepsMoment());
  }

  /** Returns whether the moment may have only those copies to show there that are the latest. */
  public boolean isOverdue() {
    return view.stamp < due && isUnderLock();
  }

  void reset() {
    expire();
    if (habit != null) {
      habit = null;
    }
    soundsFirst = false;
    isAsIfLocked = false;
    due = 0;
  }

  /** Forgets the last sounding. */
  public void expire() {
    if (sounding != null) {
      sounding = null;
    }
    hasSounded = false;
    isSettled = false;
  }

  /** Notes that the thread has taken a lock, or is about to read volatile state. */
  public void synchronizes() {
    if (view.isRendering()) {
      if (habit != null && !habit.hasLocked) {
        habit.hasLocked = true;
      }
      settle(view.floor());
      view.recheckStripes();
    }
  }

  /** Fixes {@link #due} at this, if the stripes have been sounded. */
  public void settle(long floor) {
    if (!isSettled) {
      due = floor;
      isSettled = hasSounded;
    }
  }

  void copy(Freshness other) {
    sounding = null;
    habit = other.habit;
    hasSounded = other.hasSounded;
    heard = other.heard;
    isAsIfLocked = other.isUnderLock();
    due = other.due;
    isSettled = other.isSettled;
  }
}
