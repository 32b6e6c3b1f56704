package io.oneheap.bench;

import org.HdrHistogram.Histogram;

/** A summary of some requests' latencies. Each figure is at most 1% too high. */
public record Latencies(
    long requests, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {

  static Latencies of(Histogram micros) {
    return new Latencies(
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1000.0,
        micros.getValueAtPercentile(99) / 1000.0,
        micros.getValueAtPercentile(99.9) / 1000.0,
        micros.getMaxValue() / 1000.0);
  }
}
