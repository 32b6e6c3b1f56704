package io.oneheap.replication.base;

import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * When the stripe had reached which {@linkplain StateMachine#stamp stamps}, over the last few
 * minutes. A sample says that no active had applied a higher stamp by its time.
 *
 * <p>The active takes the samples and its mirrors copy them, so they outlast failovers. No two
 * clocks are compared: a mirror asks, and the active gives times relative to the question's
 * arrival. The mirror counts them from when it asked, which can only make a change seem older.
 */
public final class StampDates {
  public static final int SAMPLES = 1 << 11;
  private static final long PERIOD_NANOS = 100_000_000;

  /** A stamp, and how long after the question it was sampled. Earlier ones are negative. */
  public record Sample(long afterNanos, long stamp) {}

  private final LongSupplier clockNanos;
  private final InstantSource calendar;
  private final long[] nanos = new long[SAMPLES];
  private final long[] stamps = new long[SAMPLES];
  private long count;
  private long nowNanos;
  private long readNanos;
  private long readMillis;

  public StampDates(LongSupplier clockNanos, InstantSource calendar) {
    this.clockNanos = clockNanos;
    this.calendar = calendar;
    this.readNanos = clockNanos.getAsLong();
    this.readMillis = calendar.millis();
  }

  /** Returns a time that includes a machine's suspension, which only the calendar shows. */
  public long nowNanos() {
    long byClock = clockNanos.getAsLong() - readNanos;
    long byCalendarMillis = calendar.millis() - readMillis;
    readNanos += byClock;
    readMillis += byCalendarMillis;
    long byCalendar = TimeUnit.MILLISECONDS.toNanos(byCalendarMillis);
    nowNanos += byCalendar > byClock + PERIOD_NANOS ? byCalendar : byClock;
    return nowNanos;
  }

  /** Takes a sample at the active. */
  public void sample(long stamp) {
    add(nowNanos(), stamp);
  }

  public void sampleIfDue(long stamp) {
    if (count == 0 || nowNanos() - nanos[placeOf(count - 1)] >= PERIOD_NANOS) {
      sample(stamp);
    }
  }

  /** Returns how many samples there have been. */
  public long count() {
    return count;
  }

  /** Returns those after the first {@code skipped}, for a question that arrived at this time. */
  public List<Sample> answer(long skipped, long arrivedNanos) {
    return LongStream.range(Math.max(skipped, count - SAMPLES), count)
        .mapToObj(i -> new Sample(nanos[placeOf(i)] - arrivedNanos, stamps[placeOf(i)]))
        .toList();
  }

  /** Adds the answer to a question that left at this time. */
  public void copy(List<Sample> answer, long askedNanos) {
    answer.forEach(sample -> add(askedNanos + sample.afterNanos(), sample.stamp()));
  }

  public void clear() {
    count = 0;
  }

  /** Returns a stamp at or above all that were applied this long ago. */
  public long highestStamp(long agoNanos, long currentStamp) {
    long then = nowNanos() - agoNanos;
    long stamp = currentStamp;
    for (long i = count - 1; i >= Math.max(0, count - SAMPLES) && nanos[placeOf(i)] >= then; i--) {
      stamp = stamps[placeOf(i)];
    }
    return stamp;
  }

  private void add(long atNanos, long stamp) {
    nanos[placeOf(count)] = count == 0 ? atNanos : Math.max(atNanos, nanos[placeOf(count - 1)]);
    stamps[placeOf(count++)] = stamp;
  }

  private static int placeOf(long sample) {
    return (int) (sample % SAMPLES);
  }
}
