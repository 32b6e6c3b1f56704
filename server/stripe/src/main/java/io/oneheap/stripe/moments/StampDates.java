package io.oneheap.stripe.moments;

import io.oneheap.stripe.commit.SavedState;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/** When this active had saved which stamps, over the last few minutes. Stamps carry no time. */
public final class StampDates {
  private static final int SAMPLES = 1 << 11;
  private static final long PERIOD_MILLIS = 100;

  private final SavedState saved;
  private final InstantSource calendar;
  private final long leaseMillis;
  private final long[] millis = new long[SAMPLES];
  private final long[] stamps = new long[SAMPLES];
  private long count;
  private long nowNanos;
  private long tickedAtMillis;

  public StampDates(SavedState saved, InstantSource calendar, long leaseNanos) {
    this.saved = saved;
    this.calendar = calendar;
    this.tickedAtMillis = calendar.millis();
    this.leaseMillis = TimeUnit.NANOSECONDS.toMillis(leaseNanos);
  }

  /** Ticks leave out the server's own pauses, and the calendar may stand still or go back. */
  void tick(long elapsedNanos) {
    nowNanos += Math.max(elapsedNanos, nanosSinceTick());
    tickedAtMillis = calendar.millis();
    long now = TimeUnit.NANOSECONDS.toMillis(nowNanos);
    if (count == 0 || now - millis[placeOf(count - 1)] >= PERIOD_MILLIS) {
      millis[placeOf(count)] = now;
      stamps[placeOf(count++)] = saved.lastStamp();
    }
  }

  /** Returns a stamp at or above all that was saved one lease before a time this long ago. */
  long oneLeaseBefore(long ageMillis) {
    long then =
        TimeUnit.NANOSECONDS.toMillis(nowNanos + nanosSinceTick()) - leaseMillis - ageMillis;
    long stamp = saved.lastStamp();
    for (long i = count - 1; i >= Math.max(0, count - SAMPLES) && millis[placeOf(i)] >= then; i--) {
      stamp = stamps[placeOf(i)];
    }
    return stamp;
  }

  private long nanosSinceTick() {
    return TimeUnit.MILLISECONDS.toNanos(Math.max(0, calendar.millis() - tickedAtMillis));
  }

  private static int placeOf(long sample) {
    return (int) (sample % SAMPLES);
  }
}
