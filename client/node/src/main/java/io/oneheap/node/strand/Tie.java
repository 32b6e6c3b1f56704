package io.oneheap.node.strand;

import java.util.concurrent.Callable;

/** How surely a thread works for the section whose task it is, from the least sure up. */
public enum Tie {
  /** It has passed a latch, a future or the like, as any request may. */
  SIGNALLED,

  /** It has taken a queue's item or entered a notified monitor: work, or else a pool's resource. */
  QUEUED,

  /** It runs code that the section has handed over, or the section has waited for it. */
  SURE;

  /** Returns the tie of a thread that gets this through a queue, or enters its monitor. */
  public static Tie through(Object item) {
    return item instanceof Runnable || item instanceof Callable ? SURE : QUEUED;
  }

  boolean isWeakerThan(Tie other) {
    return compareTo(other) < 0;
  }
}
