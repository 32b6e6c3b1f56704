package io.oneheap.stripe.log;

/**
 * How long someone has been silent, counted in ticks so that a frame costs no look at the clock.
 * The count starts at the tick after they were heard, so it is never too high.
 */
public final class SilenceTimer {
  private boolean heard = true;
  private long nanos;

  public void heard() {
    heard = true;
  }

  /** Counts a tick, and returns the silence so far. */
  public long extend(long elapsedNanos) {
    nanos = heard ? 0 : nanos + elapsedNanos;
    heard = false;
    return nanos;
  }
}
