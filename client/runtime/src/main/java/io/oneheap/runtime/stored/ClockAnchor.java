package io.oneheap.runtime.stored;

import io.oneheap.protocol.message.ActiveClock;
import io.oneheap.runtime.coordination.HeapClock;

/** The reading of the active's clocks to which all nodes anchor their {@link HeapClock}. */
public final class ClockAnchor {
  private long timeline;
  private long elapsedMillis;
  private long wallMillis;

  /** Returns the reading. Unless the date has jumped, it is renewed, so that no drift adds up. */
  public synchronized ActiveClock renew() {
    ActiveClock now = HeapClock.active();
    if (HeapClock.jumpMillis(reading(), now) == 0) {
      timeline = now.timeline();
      elapsedMillis = now.elapsedMillis();
      wallMillis = now.wallMillis();
    }
    return reading();
  }

  private ActiveClock reading() {
    return new ActiveClock(timeline, elapsedMillis, wallMillis);
  }
}
