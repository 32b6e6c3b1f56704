package io.oneheap.bench;

import io.oneheap.bench.Figures.FaultResult;
import java.util.Locale;
import java.util.function.Consumer;

/** Puts a {@link Result} into words. */
public final class Report {
  private final Result result;
  private final Consumer<String> out;

  public Report(Result result, Consumer<String> out) {
    this.result = result;
    this.out = out;
  }

  public void printAll() {
    for (Figures phase : result.phases()) {
      printRates(phase);
      printLatencies(phase);
      printFaults(phase);
    }
    print("");
    for (Result.Comparison one : result.comparisons()) {
      print(
          "%s: %.2f times the requests and %.2f times the p99 of \"%s\"",
          one.phase(), one.rate(), one.p99(), one.against());
    }
    printAudit();
  }

  private void printRates(Figures phase) {
    print("");
    print(
        "%s: %d nodes, %s, %d s, seed %d",
        result.workload() + (result.peer() == null ? "" : " on " + result.peer()),
        result.scale().nodes(),
        phase.phase(),
        phase.seconds(),
        result.scale().seed());
    print(
        "Per second:  %,.0f requests, %,.0f acquisitions, %,.0f hand-offs",
        phase.requestsPerSecond(), phase.acquisitionsPerSecond(), phase.handOffsPerSecond());
    print(
        "Per request: %,.0f bytes on all links, %,.1f us of server CPU, %,.1f us of node CPU",
        phase.bytesPerRequest(),
        phase.serverCpuMicrosPerRequest(),
        phase.nodeCpuMicrosPerRequest());
    if (phase.catchUpsPerRequest() > 0) {
      print("             %.3f waits for a stripe to catch up", phase.catchUpsPerRequest());
    }
    print(
        "Nodes:       each served %.2f to %.2f of an equal share, and compiled %.0f%% of the time",
        phase.smallestNodeShare(),
        phase.nodeShares().stream().max(Double::compare).orElseThrow(),
        100 * phase.compilerShare());
    PauseFigures pauses = phase.pauses();
    print(
        "Pauses:      %d, median %d ms, longest %d ms, %.2f%% of the time; %,d KB survived each",
        pauses.count(),
        pauses.medianMillis(),
        pauses.longestMillis(),
        100 * pauses.share(),
        pauses.survivedBytes() >> 10);
    print(
        "Misses:      %,d unserved, %,d exceptions %s",
        phase.unserved(), phase.errors(), phase.errors() == 0 ? "" : phase.exceptions());
    if (phase.hitRate() != null) {
      print("Cache:       hitRate %.3f", phase.hitRate());
    }
    phase.readings().forEach((name, value) -> print("             %s %s", name, plain(value)));
  }

  private static String plain(double value) {
    return String.format(Locale.ROOT, value == Math.rint(value) ? "%,.0f" : "%,.3f", value);
  }

  private void printLatencies(Figures phase) {
    print("%-12s %12s %9s %9s %9s %9s", "ms", "requests", "p50", "p99", "p99.9", "max");
    phase.classes().forEach(this::printRow);
    long served = phase.classes().values().stream().mapToLong(Latencies::requests).sum();
    printRow(
        "all",
        new Latencies(
            served + phase.errors() + phase.unserved(),
            phase.p50Millis(),
            phase.p99Millis(),
            phase.p999Millis(),
            phase.maxMillis()));
    phase.chores().forEach(this::printRow);
    if (phase.staleness() != null) {
      printRow("staleness", phase.staleness());
    }
  }

  private void printRow(String label, Latencies row) {
    print(
        "%-12s %,12d %,9.2f %,9.2f %,9.2f %,9.2f",
        label, row.requests(), row.p50Millis(), row.p99Millis(), row.p999Millis(), row.maxMillis());
  }

  void printFaults(Figures phase) {
    for (FaultResult fault : phase.faults()) {
      print(
          "After %s: the longest stall was %,.0f ms, with %,d exceptions.",
          fault.fault(), fault.longestStallMillis(), fault.exceptions());
      if (fault.catchUpSeconds() != null) {
        print("The mirror was in step again after %.1f s.", fault.catchUpSeconds());
      } else if (fault.fault().equals(Fault.WIPE_MIRROR.toString())) {
        print("The mirror had not caught up when the run ended.");
      }
    }
    if (!phase.struckNodeExceptions().isEmpty()) {
      print("The frozen node's own callers got %s.", phase.struckNodeExceptions());
    }
  }

  void printAudit() {
    if (result.audit().equals(Result.NO_AUDIT)) {
      print("Audit: none. The data ended with its nodes.");
    } else if (result.passed()) {
      print("Audit: ok. Every acknowledged change is in the heap, exactly once.");
    } else {
      print("Audit: FAILED. The first problems:");
      result.problems().forEach(problem -> print("  %s", problem));
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be this module's only use of it.
  private void print(String format, Object... values) {
    out.accept(String.format(Locale.ROOT, format, values).stripTrailing());
  }
}
