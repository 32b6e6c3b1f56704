package io.oneheap.node;

/** Whether one strand's call is waiting, and since when. Only {@link Stalls} changes it. */
final class Stall {
  boolean waiting;
  long sinceNanos;

  boolean isWaiting() {
    return waiting;
  }

  long sinceNanos() {
    return sinceNanos;
  }
}
