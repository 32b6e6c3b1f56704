package io.oneheap.node.section;

/** Spares the renderings of one type of object what only a lock needs, if none locks. */
public final class LockingHabit {
  private static final int TRIALS = 1000;

  private int renderings;
  private volatile boolean hasLocked;

  void noteRendering() {
    if (renderings < TRIALS) {
      renderings++;
    }
  }

  void noteLock() {
    if (!hasLocked) {
      hasLocked = true;
    }
  }

  boolean mayLock() {
    return hasLocked || renderings < TRIALS;
  }
}
