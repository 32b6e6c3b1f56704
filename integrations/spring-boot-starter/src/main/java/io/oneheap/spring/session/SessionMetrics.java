package io.oneheap.spring.session;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.oneheap.micrometer.HeapReading;
import java.util.concurrent.TimeUnit;

/** How many sessions there are, and how far behind their expiry is. */
final class SessionMetrics implements MeterBinder {
  private final HeapReading<Long> count;
  private final HeapReading<Long> lagMillis;
  private final Headroom headroom;

  SessionMetrics(Store store, Sweeper sweeper) {
    count = new HeapReading<>(store.table()::count);
    lagMillis = new HeapReading<>(sweeper::lagMillis);
    headroom = store.headroom();
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder("oneheap.sessions.stored", () -> count.get(Long::doubleValue))
        .description("The web sessions of all nodes")
        .register(registry);
    FunctionCounter.builder("oneheap.sessions.refused", headroom, Headroom::refused)
        .description("The new sessions that this node has refused for want of room in the heap")
        .register(registry);
    TimeGauge.builder(
            "oneheap.sessions.expiry.lag",
            () -> lagMillis.get(Long::doubleValue),
            TimeUnit.MILLISECONDS)
        .description("How far behind the ending of idle sessions is, if this node does that")
        .register(registry);
  }
}
