package io.oneheap.protocol.operator;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import java.util.stream.DoubleStream;

/** A histogram of times, for one thread. Each bucket reaches twice as far as the one before. */
public final class Durations {
  private static final long FIRST_NANOS = 125_000;

  /** The last but one ends at 16 seconds, and the last has no end. */
  private static final int BUCKETS = 19;

  private final long[] counts = new long[BUCKETS];
  private double sumSeconds;

  /** Returns the greatest time in each bucket, in seconds. */
  public static double[] bounds() {
    DoubleStream finite = DoubleStream.iterate(FIRST_NANOS / 1e9, bound -> 2 * bound);
    return DoubleStream.concat(finite.limit(BUCKETS - 1), DoubleStream.of(Double.POSITIVE_INFINITY))
        .toArray();
  }

  public long[] counts() {
    return counts.clone();
  }

  public double sumSeconds() {
    return sumSeconds;
  }

  public void add(long nanos, long times) {
    int bucket = Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, nanos - 1) / FIRST_NANOS);
    counts[Math.min(bucket, BUCKETS - 1)] += times;
    sumSeconds += nanos * 1e-9 * times;
  }

  void write(Output out) {
    out.writeFixed(Double.doubleToLongBits(sumSeconds));
    for (long count : counts) {
      out.writeVar(count);
    }
  }

  static Durations read(Input in) {
    Durations durations = new Durations();
    durations.sumSeconds = Double.longBitsToDouble(in.readFixed());
    for (int i = 0; i < BUCKETS; i++) {
      durations.counts[i] = in.readVar();
    }
    return durations;
  }
}
