package io.oneheap.node.strand;

import org.jspecify.annotations.Nullable;

/**
 * Fits a rendering's one moment to its locks, which must show every saved change.
 *
 * <p>Before its first lock a rendering <i>sounds</i> the stripes for their latest stamps. From then
 * on it reads, under any lock, nothing older than those and that lock. So it takes effect as if it
 * had held all its locks at that time. A pause may tell it of later changes, and the lock after
 * that counts as the first again.
 */
public final class Freshness {
  /** The question that the stripes are being asked, if any. */
  public @Nullable Moment sounding;

  public boolean hasSounded;

  /** Set for a read of volatile state, and in a fork whose caller is under a lock. */
  public boolean isAsIfLocked;

  /** No read under a lock may show an older state than this. */
  long due;

  /** Whether later locks leave that as it is. */
  private boolean isSettled;

  void reset() {
    expire();
    isAsIfLocked = false;
    due = 0;
  }

  void expire() {
    if (sounding != null) {
      sounding = null;
    }
    hasSounded = false;
    isSettled = false;
  }

  void locked(long floor) {
    if (!isSettled) {
      due = floor;
      isSettled = hasSounded;
    }
  }

  void copy(Freshness other, boolean isUnderLock) {
    sounding = null;
    hasSounded = other.hasSounded;
    isAsIfLocked = isUnderLock;
    due = other.due;
    isSettled = other.isSettled;
  }
}
