package io.oneheap.micrometer;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.binder.BaseUnits;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.oneheap.BacklogHooks;
import io.oneheap.BacklogHooks.Backlog;
import io.oneheap.BacklogHooks.Due;
import io.oneheap.Heap;
import io.oneheap.NodeStatistics;
import io.oneheap.RequestHooks;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Shows {@link Heap#statistics}, and executors' backlogs, as meters. They cost nothing until a
 * registry reads them.
 */
public final class OneHeapMetrics implements MeterBinder, AutoCloseable {
  private static final String PREFIX = "oneheap.node.";

  private record Count(String name, String description, ToLongFunction<NodeStatistics> value) {}

  private static final List<Count> EVENTS =
      List.of(
          new Count("lock.acquisitions", "Write locks taken", NodeStatistics::acquisitions),
          new Count(
              "lock.lanes", "Write locks taken with no mutex", NodeStatistics::laneAcquisitions),
          new Count("lock.grants", "Write locks that came from a server", NodeStatistics::grants),
          new Count("batches", "Batches published", NodeStatistics::batches),
          new Count("cache.faults", "Reads that had to ask a server", NodeStatistics::faults),
          new Count(
              "cache.catchups",
              "Reads that waited for a stripe to catch up",
              NodeStatistics::catchUps),
          new Count("cache.evictions", "Copies dropped for room", NodeStatistics::evictions),
          new Count("calls.sent", "Delegated calls and offers sent", NodeStatistics::callsSent),
          new Count("calls.served", "Calls and sections run here", NodeStatistics::callsServed),
          new Count(
              "sections.shipped",
              "Sections run by their lock's holder",
              NodeStatistics::sectionsShipped),
          new Count(
              "sections.speculated",
              "Sections saved without taking their lock",
              NodeStatistics::sectionsSpeculated));

  private static final List<Count> TRAFFIC =
      List.of(
          new Count("sent", "Sent to servers", now -> now.bytesSent() + now.upkeepBytesSent()),
          new Count("received", "Received from servers", NodeStatistics::bytesReceived));

  private final Heap heap;
  private final List<Runnable> atClose = new CopyOnWriteArrayList<>();

  public OneHeapMetrics(Heap heap) {
    this.heap = heap;
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    EVENTS.forEach(count -> counter(count).register(registry));
    TRAFFIC.forEach(count -> counter(count).baseUnit(BaseUnits.BYTES).register(registry));
    timer("lock", NodeStatistics::lockWaits).register(registry);
    timer("fetch", NodeStatistics::fetchWaits).register(registry);
    timer("save", NodeStatistics::saveWaits).register(registry);
    Gauge.builder(PREFIX + "cache.size", heap, node -> node.statistics().cachedBytes())
        .description("The estimated size of the cached copies")
        .baseUnit(BaseUnits.BYTES)
        .register(registry);
    if (heap instanceof RequestHooks requests) {
      Gauge.builder(PREFIX + "requests.waiting", requests, RequestHooks::waitingRequests)
          .description("Web requests that are waiting for a lock")
          .register(registry);
      FunctionCounter.builder(PREFIX + "requests.refused", requests, RequestHooks::refusedRequests)
          .description("Web requests that were refused because too many were waiting")
          .register(registry);
    }
    if (heap instanceof BacklogHooks hooks) {
      atClose.add(hooks.listenToExecutors(backlog -> bind(backlog, registry)));
    }
  }

  /** Stops adding meters for new executors. */
  @Override
  public void close() {
    atClose.forEach(Runnable::run);
  }

  private static void bind(Backlog backlog, MeterRegistry registry) {
    Tags executor = Tags.of("executor", backlog.executor());
    FunctionCounter.builder("oneheap.tasks.failed", backlog, Backlog::failed)
        .description("Tasks that ended with an exception on this node")
        .tags(executor)
        .register(registry);
    bind(new HeapReading<>(backlog::claimed), executor.and("claimed", "true"), registry);
    bind(new HeapReading<>(backlog::unclaimed), executor.and("claimed", "false"), registry);
  }

  private static void bind(HeapReading<Due> due, Tags tags, MeterRegistry registry) {
    Gauge.builder("oneheap.tasks.due", () -> due.get(Due::count))
        .description("Due tasks that this node has claimed, or that no node has")
        .tags(tags)
        .register(registry);
    TimeGauge.builder("oneheap.tasks.oldest", () -> due.get(Due::oldestNanos), TimeUnit.NANOSECONDS)
        .description("How long the oldest of those has been due")
        .tags(tags)
        .register(registry);
  }

  private FunctionTimer.Builder<Heap> timer(
      String cause, Function<NodeStatistics, NodeStatistics.Waits> waits) {
    return FunctionTimer.builder(
            PREFIX + "waits",
            heap,
            node -> waits.apply(node.statistics()).count(),
            node -> waits.apply(node.statistics()).seconds(),
            TimeUnit.SECONDS)
        .description("Waits of the program's threads")
        .tag("for", cause);
  }

  private FunctionCounter.Builder<Heap> counter(Count count) {
    return FunctionCounter.builder(
            PREFIX + count.name(), heap, node -> count.value().applyAsLong(node.statistics()))
        .description(count.description());
  }
}
