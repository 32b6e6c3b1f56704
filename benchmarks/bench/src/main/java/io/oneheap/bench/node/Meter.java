package io.oneheap.bench.node;

import io.oneheap.bench.workload.RequestClass;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Files each request under the second in which it ended. Any thread records; one collects. */
final class Meter {
  /** Seconds that may wait to be collected; more than any freeze lasts. */
  private static final int RING_SECONDS = 10;

  /** Beyond any run. A recorder that grows by itself can be corrupted by threads that race. */
  private static final long LONGEST_MICROS = TimeUnit.DAYS.toMicros(2);

  private static final int SIGNIFICANT_DIGITS = 2;
  private static final int STACK_TRACES_LOGGED = 5;

  private static final class Slot {
    final Map<RequestClass, Recorder> served = new EnumMap<>(RequestClass.class);
    final Recorder failed = recorder();

    Slot() {
      for (RequestClass kind : RequestClass.values()) {
        served.put(kind, recorder());
      }
    }
  }

  private final Supplier<Usage> usage;
  private final Slot[] ring = new Slot[RING_SECONDS];
  private final Pauses pauses = new Pauses();
  private final Recorder stale = recorder();
  private Map<String, Long> exceptions = new TreeMap<>(); // Guarded by this.
  private int stackTraces; // Guarded by this.
  private Usage before = Usage.NONE; // Guarded by this.

  Meter(Supplier<Usage> usage) {
    this.usage = usage;
    Arrays.setAll(ring, unused -> new Slot());
  }

  /** Leaves what the node has used so far out of the next second. */
  synchronized void restart() {
    before = usage.get();
    pauses.take();
  }

  void served(int second, RequestClass kind, long nanos) {
    Objects.requireNonNull(ring[second % RING_SECONDS].served.get(kind)).recordValue(nanos / 1000);
  }

  void stale(long millis) {
    stale.recordValue(millis * 1000);
  }

  synchronized void failed(int second, RuntimeException failure, long nanos) {
    ring[second % RING_SECONDS].failed.recordValue(nanos / 1000);
    exceptions.merge(failure.getClass().getSimpleName(), 1L, Long::sum);
    if (stackTraces < STACK_TRACES_LOGGED) {
      stackTraces++;
      failure.printStackTrace();
    }
  }

  synchronized Second collect(int second, long unserved) {
    Slot slot = ring[second % RING_SECONDS];
    Map<RequestClass, Histogram> served = new EnumMap<>(RequestClass.class);
    slot.served.forEach((kind, recorder) -> served.put(kind, take(recorder)));
    served.values().removeIf(micros -> micros.getTotalCount() == 0);
    Usage now = usage.get();
    Second collected =
        new Second(
            second,
            served,
            take(slot.failed),
            take(stale),
            exceptions,
            unserved,
            now.minus(before),
            pauses.take());
    before = now;
    exceptions = new TreeMap<>();
    return collected;
  }

  /** The recorder keeps its own histograms. New ones would survive into the node's next pause. */
  private static Histogram take(Recorder recorder) {
    Histogram taken = new Histogram(LONGEST_MICROS, SIGNIFICANT_DIGITS);
    recorder.getIntervalHistogramInto(taken);
    return taken;
  }

  private static Recorder recorder() {
    return new Recorder(LONGEST_MICROS, SIGNIFICANT_DIGITS);
  }
}
