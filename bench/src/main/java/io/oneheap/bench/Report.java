package io.oneheap.bench;

import io.oneheap.bench.Result.FaultResult;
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
    printFigures();
    printFaults();
    printAudit();
  }

  private void printFigures() {
    print("");
    print(
        "%s: %d nodes x %d threads, %s, %d s, seed %d",
        result.workload(),
        result.scale().nodes(),
        result.scale().threads(),
        result.offeredPerSecond() == 0 ? "closed loop" : "open loop",
        result.seconds(),
        result.scale().seed());
    print(
        "Per second:  %,.0f requests, %,.0f acquisitions, %,.0f hand-offs",
        result.requestsPerSecond(), result.acquisitionsPerSecond(), result.handOffsPerSecond());
    print(
        "Per request: %,.0f bytes on all links, %,.1f us of server CPU, %,.1f us of node CPU",
        result.bytesPerRequest(),
        result.serverCpuMicrosPerRequest(),
        result.nodeCpuMicrosPerRequest());
    print(
        "Misses:      %,d unserved, %,d exceptions %s",
        result.unserved(), result.errors(), result.errors() == 0 ? "" : result.exceptions());
    print("%-12s %12s %9s %9s %9s %9s", "ms", "requests", "p50", "p99", "p99.9", "max");
    result.classes().forEach(this::printRow);
    long served = result.classes().values().stream().mapToLong(Latencies::requests).sum();
    printRow(
        "all",
        new Latencies(
            served + result.errors() + result.unserved(),
            result.p50Millis(),
            result.p99Millis(),
            result.p999Millis(),
            result.maxMillis()));
  }

  private void printRow(String label, Latencies row) {
    print(
        "%-12s %,12d %,9.2f %,9.2f %,9.2f %,9.2f",
        label, row.requests(), row.p50Millis(), row.p99Millis(), row.p999Millis(), row.maxMillis());
  }

  void printFaults() {
    for (FaultResult fault : result.faults()) {
      print(
          "After %s: the longest stall was %,.0f ms, with %,d exceptions.",
          fault.fault(), fault.longestStallMillis(), fault.exceptions());
      if (fault.catchUpSeconds() != null) {
        print("The mirror was in step again after %.1f s.", fault.catchUpSeconds());
      } else if (fault.fault().equals(Fault.WIPE_MIRROR.toString())) {
        print("The mirror had not caught up when the run ended.");
      }
    }
    if (!result.struckNodeExceptions().isEmpty()) {
      print("The frozen node's own callers got %s.", result.struckNodeExceptions());
    }
  }

  void printAudit() {
    if (result.passed()) {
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
