package io.oneheap.node.engine.link;

import io.oneheap.node.object.Ticks;

/**
 * Finds out whether a stall on the link to the active is that server's fault. The node pings the
 * mirrors closely for a second: if the fault is its own, or the whole network's, they stall too.
 */
final class LinkComparison {
  private static final long PROBE_TICKS = 1_000_000_000 / Ticks.NANOS;
  private static final long MEMORY_TICKS = 3 * PROBE_TICKS;

  private boolean hasActiveStalled;
  private long probeTicks;
  private long ticksSinceMirrorStalled = MEMORY_TICKS;

  void activeStalled() {
    hasActiveStalled = true;
  }

  void mirrorStalled() {
    ticksSinceMirrorStalled = 0;
  }

  boolean isProbing() {
    return probeTicks > 0;
  }

  /** Returns whether the active is now found to be at fault. */
  boolean tick() {
    if (++ticksSinceMirrorStalled < MEMORY_TICKS) {
      forget();
    } else if (isProbing()) {
      return --probeTicks == 0;
    } else if (hasActiveStalled) {
      hasActiveStalled = false;
      probeTicks = PROBE_TICKS;
    }
    return false;
  }

  void forget() {
    hasActiveStalled = false;
    probeTicks = 0;
  }
}
