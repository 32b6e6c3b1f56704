package io.oneheap.bench;

import io.oneheap.bench.workload.Findings;
import io.oneheap.bench.workload.Scale;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a run measured. The names are those of the JSON, which docs/benchmarks.md explains. */
public record Result(
    String workload,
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
    double fetchesPerRequest,
    double evictionsPerRequest,
    double smallestNodeShare,
    long errors,
    long unserved,
    Map<String, Long> exceptions,
    Map<String, Long> struckNodeExceptions,
    String audit,
    List<String> problems,
    int seatsInCarts,
    Scale scale,
    int seconds,
    double offeredPerSecond,
    Map<String, Latencies> classes,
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

  public boolean passed() {
    return problems.isEmpty();
  }

  static Result of(Settings settings, Measurement measurement, Findings findings) {
    int seconds = settings.seconds();
    Timeline timeline = measurement.timeline();
    Costs costs = measurement.costs();
    Tally whole = timeline.whole();
    Tally late = timeline.second(seconds);
    long requests = whole.requests() - late.requests();
    Latencies latencies = whole.latencies();
    List<String> problems = findings.conclude();
    return new Result(
        settings.workload().toString(),
        ratio(requests, seconds),
        ratio(whole.acquisitions() - late.acquisitions(), seconds),
        ratio(whole.handOffs() - late.handOffs(), seconds),
        latencies.p50Millis(),
        latencies.p99Millis(),
        latencies.p999Millis(),
        latencies.maxMillis(),
        ratio(whole.bytesSent() + costs.serverBytesSent(), requests),
        ratio(costs.loopbackBytes(), requests),
        ratio(costs.serverCpuNanos(), requests * 1000),
        ratio(costs.nodeCpuNanos(), requests * 1000),
        ratio(whole.fetches(), requests),
        ratio(whole.evictions(), requests),
        rounded(timeline.smallestShare()),
        whole.failed(),
        whole.unserved(),
        whole.exceptions(),
        timeline.struck().exceptions(),
        problems.isEmpty() ? "ok" : "failed",
        problems,
        findings.seatsInCarts(),
        settings.scale(),
        seconds,
        settings.ratePerSecond(),
        whole.latenciesByClass(),
        faults(measurement.injections(), timeline, seconds),
        timeline.between(0, seconds).stream().map(Result::summary).toList());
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

  private static double rounded(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
