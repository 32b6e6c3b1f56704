package io.oneheap.node.section;

import org.jspecify.annotations.Nullable;

/** Whether one strand's call is waiting, and since when. */
public final class Stall {
  /** Set during a timed or interruptible call. */
  public @Nullable Patience patience;

  /** Whether the waiting call has an answer to give if a stripe stops serving or falls silent. */
  public boolean endsWithService;

  boolean waiting;
  long sinceNanos;

  /** Its place in the list of {@link Stalls}, while it waits. */
  int place;

  public boolean isWaiting() {
    return waiting;
  }

  public long sinceNanos() {
    return sinceNanos;
  }
}
