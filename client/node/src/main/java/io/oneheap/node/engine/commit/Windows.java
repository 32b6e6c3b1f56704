package io.oneheap.node.engine.commit;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.section.Strand;
import java.util.Arrays;

/** The node's {@link Window} on each stripe. */
public final class Windows {
  private Window[] windows = {};

  /** Opens the window on the next stripe. */
  public Window open(Membership membership) {
    windows = Arrays.copyOf(windows, Math.max(windows.length, membership.stripe + 1));
    windows[membership.stripe] = new Window(membership);
    return get(membership.stripe);
  }

  Window get(int stripe) {
    return windows[stripe];
  }

  boolean haveRoom(long stripes) {
    return firstFull(stripes) < 0;
  }

  /** Does {@link #haveRoom(long)}, and if one has none, wakes the strand when it has. */
  boolean haveRoom(long stripes, Strand strand) {
    int full = firstFull(stripes);
    if (full >= 0) {
      get(full).wakeWithRoom(strand);
    }
    return full < 0;
  }

  private int firstFull(long stripes) {
    for (long left = stripes; left != 0; left &= left - 1) {
      int stripe = Long.numberOfTrailingZeros(left);
      if (!get(stripe).hasRoom()) {
        return stripe;
      }
    }
    return -1;
  }

  /**
   * Returns whether any of a set of stripes has yet to save a batch that the node has inherited.
   */
  boolean haveInherited(long stripes) {
    for (long left = stripes; left != 0; left &= left - 1) {
      if (get(Long.numberOfTrailingZeros(left)).hasInherited()) {
        return true;
      }
    }
    return false;
  }
}
