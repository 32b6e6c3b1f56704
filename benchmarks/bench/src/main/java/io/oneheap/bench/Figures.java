package io.oneheap.bench;

import io.oneheap.bench.node.Phase;
import io.oneheap.bench.node.Usage;
import io.oneheap.bench.workload.RequestClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one phase measured. The names are those of the JSON, which benchmarks/README.md explains.
 */
public record Figures(
    String phase,
    double requestsPerSecond,
    double acquisitionsPerSecond,
    double handOffsPerSecond,
    double p50Millis,
    double p99Millis,
    double p999Millis,
    double maxMillis,
    double bytesPerRequest,
    double loopbackBytesPerRequest,
    double serverCpuMicrosPerRequest,
    double nodeCpuMicrosPerRequest,
    double compilerShare,
    PauseFigures pauses,
    double fetchesPerRequest,
    double catchUpsPerRequest,
    double evictionsPerRequest,
    double smallestNodeShare,
    List<Double> nodeShares,
    @Nullable Double hitRate,
    @Nullable Latencies staleness,
    Map<String, Double> readings,
    long errors,
    long unserved,
    Map<String, Long> exceptions,
    Map<String, Long> struckNodeExceptions,
    int seconds,
    int threads,
    double offeredPerSecond,
    Map<String, Latencies> classes,
    Map<String, Latencies> chores,
    List<FaultResult> faults,
    List<SecondResult> perSecond) {

  /** What callers felt from one fault until the next, or the end. */
  public record FaultResult(
      String fault,
      int second,
      double longestStallMillis,
      long exceptions,
      @Nullable Double catchUpSeconds) {}

  /** The requests that ended in one second. */
  public record SecondResult(long requests, double p99Millis, double longestMillis, long errors) {}

  static Figures of(
      Phase phase,
      Timeline timeline,
      Costs costs,
      List<Injection> injections,
      Map<String, Double> readings) {
    int seconds = phase.seconds();
    Tally whole = timeline.whole();
    Tally late = timeline.second(seconds);
    long requests = whole.requests() - late.requests();
    Usage usage = whole.usage().minus(late.usage());
    Latencies latencies = whole.latencies();
    List<Double> shares = timeline.shares().stream().map(Figures::rounded).toList();
    long bytes = usage.bytesSent() + costs.serverBytesSent(); // Peers count none.
    long hits = whole.count(RequestClass.HIT);
    long reads = hits + whole.count(RequestClass.MISS);
    return new Figures(
        phase.name(),
        ratio(requests, seconds),
        ratio(whole.acquisitions() - late.acquisitions(), seconds),
        ratio(usage.handOffs(), seconds),
        latencies.p50Millis(),
        latencies.p99Millis(),
        latencies.p999Millis(),
        latencies.maxMillis(),
        ratio(bytes == 0 ? costs.loopbackBytes() : bytes, requests),
        ratio(costs.loopbackBytes(), requests),
        ratio(costs.serverCpuNanos(), requests * 1000),
        ratio(usage.cpuNanos(), requests * 1000),
        ratio(usage.compilerMillis(), 1000L * seconds * shares.size()),
        PauseFigures.of(whole.pauses(), seconds * shares.size()),
        ratio(usage.fetches(), requests),
        ratio(usage.catchUps(), requests),
        ratio(usage.evictions(), requests),
        shares.stream().min(Double::compare).orElseThrow(),
        shares,
        reads == 0 ? null : ratio(hits, reads),
        whole.staleness(),
        readings,
        whole.failed(),
        whole.unserved(),
        whole.exceptions(),
        timeline.struck().exceptions(),
        seconds,
        phase.threads(),
        phase.ratePerSecond(),
        whole.latenciesByClass(),
        whole.latenciesByChore(),
        faults(injections, timeline, seconds),
        timeline.between(0, seconds).stream().map(Figures::summary).toList());
  }

  private static List<FaultResult> faults(List<Injection> all, Timeline timeline, int seconds) {
    List<FaultResult> results = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      Injection injection = all.get(i);
      int until = i + 1 < all.size() ? all.get(i + 1).second() : seconds + 1;
      List<Tally> after = timeline.between(injection.second(), until);
      Duration catchUp = injection.catchUp();
      results.add(
          new FaultResult(
              injection.fault().toString(),
              injection.second(),
              after.stream().mapToDouble(Tally::longestMillis).max().orElseThrow(),
              after.stream().mapToLong(Tally::failed).sum(),
              catchUp == null ? null : ratio(catchUp.toMillis(), 1000)));
    }
    return results;
  }

  private static SecondResult summary(Tally tally) {
    return new SecondResult(
        tally.requests(), tally.latencies().p99Millis(), tally.longestMillis(), tally.failed());
  }

  private static double ratio(long amount, long per) {
    return per == 0 ? 0 : rounded((double) amount / per);
  }

  static double rounded(double value) {
    return Math.round(value * 1000) / 1000.0;
  }
}
