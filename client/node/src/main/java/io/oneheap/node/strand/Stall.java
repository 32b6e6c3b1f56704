package io.oneheap.node.strand;

/** Whether one strand's call is waiting, and since when. Only {@link Stalls} changes it. */
public final class Stall {
  boolean waiting;
  long sinceNanos;

  public boolean isWaiting() {
    return waiting;
  }

  public long sinceNanos() {
    return sinceNanos;
  }
}
