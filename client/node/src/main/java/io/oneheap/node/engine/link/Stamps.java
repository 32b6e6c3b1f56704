package io.oneheap.node.engine.link;

import java.util.concurrent.atomic.AtomicLong;

/** What the node as a whole has seen of the heap's stamps. Any thread may read it. */
public final class Stamps {
  private volatile long highest;
  private volatile long renewed;
  private final AtomicLong floor = new AtomicLong();

  /** Returns a stamp that is at or above every thread's floor. */
  public long highest() {
    return highest;
  }

  /** Notes a stamp from any stripe, before any thread's floor can rise to it. */
  public void raise(long stamp) {
    if (stamp > highest) {
      highest = stamp;
    }
  }

  /**
   * Returns a stamp that covers all that each stripe had saved when its lease was last renewed.
   * Stamps say nothing of time, so this is what keeps a moment recent.
   */
  public long renewed() {
    return renewed;
  }

  /** Notes how far a stripe's stream has come, before a renewal extends its lease. */
  public void renewing(long through) {
    if (through > renewed) {
      renewed = through;
    }
  }

  /** Returns the highest floor of the node's threads. On one stripe none is needed, and it is 0. */
  public long floor() {
    return floor.get();
  }

  /** Any thread may call this. */
  public void raiseFloor(long seen) {
    if (seen > floor.get()) {
      floor.accumulateAndGet(seen, Math::max);
    }
  }
}
