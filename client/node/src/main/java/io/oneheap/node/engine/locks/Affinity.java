package io.oneheap.node.engine.locks;

import io.oneheap.node.object.LockFields;

/**
 * Learns whether a lock belongs on this node or only passes through. Each use of an idle grant
 * scores a point, and each recall costs one. The range is narrow, so it follows a lock's new main
 * user after a hand-off or two.
 */
public final class Affinity {
  private static final int AT_HOME = 2;
  private static final int PASSING = -1;

  private Affinity() {}

  public static void reused(LockFields lock) {
    if (lock.affinity < AT_HOME) {
      lock.affinity++;
    }
  }

  static void recalled(LockFields lock) {
    if (lock.affinity > PASSING) {
      lock.affinity--;
    }
  }

  /** Whether this node is likely to be the lock's next user, after the one that wants it now. */
  static boolean isAtHome(LockFields lock) {
    return lock.affinity == AT_HOME;
  }

  /** Whether keeping the grant has lately gained nothing. */
  public static boolean isPassing(LockFields lock) {
    return lock.affinity == PASSING;
  }
}
