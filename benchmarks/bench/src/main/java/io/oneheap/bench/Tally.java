package io.oneheap.bench;

import io.oneheap.bench.node.Pauses.Pause;
import io.oneheap.bench.node.Second;
import io.oneheap.bench.node.Usage;
import io.oneheap.bench.workload.RequestClass;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The sum of some of the nodes' {@link Second}s. */
final class Tally {
  /** In the percentiles, a request that threw or was never served took this long. */
  private static final long MISS_MICROS = TimeUnit.MINUTES.toMicros(1);

  private static final int SIGNIFICANT_DIGITS = 2;

  private final Map<RequestClass, Histogram> servedMicros = new EnumMap<>(RequestClass.class);
  private final Map<RequestClass, Histogram> choreMicros = new EnumMap<>(RequestClass.class);
  private final Histogram staleMicros = new Histogram(SIGNIFICANT_DIGITS);
  private final Map<String, Long> exceptions = new TreeMap<>();
  private final List<Pause> pauses = new ArrayList<>();
  private long failed;
  private long unserved;
  private long longestMicros;
  private Usage usage = Usage.NONE;

  void add(Second second) {
    second.servedMicros().forEach(this::addServed);
    second.exceptions().forEach((name, count) -> exceptions.merge(name, count, Long::sum));
    failed += second.failedMicros().getTotalCount();
    longestMicros = Math.max(longestMicros, second.failedMicros().getMaxValue());
    unserved += second.unserved();
    staleMicros.add(second.staleMicros());
    usage = usage.plus(second.usage());
    pauses.addAll(second.pauses());
  }

  private void addServed(RequestClass kind, Histogram micros) {
    (kind.isChore() ? choreMicros : servedMicros)
        .computeIfAbsent(kind, unused -> new Histogram(SIGNIFICANT_DIGITS))
        .add(micros);
    if (!kind.isChore()) {
      longestMicros = Math.max(longestMicros, micros.getMaxValue());
    }
  }

  long count(RequestClass kind) {
    Histogram micros = servedMicros.get(kind);
    return micros == null ? 0 : micros.getTotalCount();
  }

  long requests() {
    return servedMicros.values().stream().mapToLong(Histogram::getTotalCount).sum();
  }

  long acquisitions() {
    return servedMicros.entrySet().stream()
        .mapToLong(entry -> entry.getKey().acquisitions() * entry.getValue().getTotalCount())
        .sum();
  }

  /** The latencies of all requests but payments, misses included. */
  Latencies latencies() {
    Histogram all = new Histogram(SIGNIFICANT_DIGITS);
    servedMicros.forEach(
        (kind, micros) -> {
          if (kind != RequestClass.PAYMENT) {
            all.add(micros);
          }
        });
    if (failed + unserved > 0) {
      all.recordValueWithCount(MISS_MICROS, failed + unserved);
    }
    return Latencies.of(all);
  }

  /** The latencies of the requests that were served. */
  Map<String, Latencies> latenciesByClass() {
    return byLabel(servedMicros);
  }

  Map<String, Latencies> latenciesByChore() {
    return byLabel(choreMicros);
  }

  private static Map<String, Latencies> byLabel(Map<RequestClass, Histogram> byKind) {
    Map<String, Latencies> byLabel = new LinkedHashMap<>();
    byKind.forEach((kind, micros) -> byLabel.put(kind.label(), Latencies.of(micros)));
    return byLabel;
  }

  @Nullable Latencies staleness() {
    return staleMicros.getTotalCount() == 0 ? null : Latencies.of(staleMicros);
  }

  /** The longest that a caller really waited, whether for a result or an exception. */
  double longestMillis() {
    return longestMicros / 1000.0;
  }

  Map<String, Long> exceptions() {
    return exceptions;
  }

  long failed() {
    return failed;
  }

  long unserved() {
    return unserved;
  }

  List<Pause> pauses() {
    return pauses;
  }

  Usage usage() {
    return usage;
  }
}
