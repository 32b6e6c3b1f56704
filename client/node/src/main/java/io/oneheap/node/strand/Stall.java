package io.oneheap.node.strand;

import org.jspecify.annotations.Nullable;

/** Whether one strand's call is waiting, and since when. */
public final class Stall {
  /** Set during a timed or interruptible call. */
  public @Nullable Patience patience;

  boolean waiting;
  long sinceNanos;

  public boolean isWaiting() {
    return waiting;
  }

  public long sinceNanos() {
    return sinceNanos;
  }
}
