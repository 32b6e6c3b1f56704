package io.oneheap.cli;

import io.oneheap.bench.Benchmark;
import io.oneheap.bench.Fault;
import io.oneheap.bench.Report;
import io.oneheap.bench.Result;
import io.oneheap.bench.Settings;
import io.oneheap.bench.Settings.Machine;
import io.oneheap.bench.workload.Scale;
import io.oneheap.bench.workload.WorkloadKind;
import io.oneheap.cluster.Jvm;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    sortOptions = false,
    abbreviateSynopsis = true,
    description = "Measures a workload on a local cluster of its own. Fails if the audit does.")
@SuppressWarnings("NullAway.Init") // picocli sets the workload
final class BenchCommand extends Subcommand {
  private static final String DEFAULT = " Default: ${DEFAULT-VALUE}.";
  private static final int MAX_SECONDS = 86_400;

  @Parameters(paramLabel = "WORKLOAD", description = "One of: ${COMPLETION-CANDIDATES}.")
  WorkloadKind workload;

  @Option(names = "--nodes", paramLabel = "N", description = "Node processes." + DEFAULT)
  int nodes = 8;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads on each node. Default: 32 for booking, 25 for hot.")
  @Nullable Integer threads;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Offers N requests a second in all, in an open loop. Default: a closed loop.")
  @Nullable Double rate;

  @Option(names = "--seconds", paramLabel = "N", description = "How long to measure." + DEFAULT)
  int seconds = 15;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "How long to run a closed loop first. Default: as long as --seconds, up to 20.")
  @Nullable Integer warmUpSeconds;

  @Option(names = "--sessions", paramLabel = "N", description = "Booking sessions." + DEFAULT)
  int sessions = 100_000;

  @Option(names = "--stripes", paramLabel = "N", description = "Must be 1.")
  int stripes = 1;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Decides the data and the requests. Default: a fresh one.")
  long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(names = "--plain", description = "Uses plain `synchronized`, as every run does for now.")
  boolean plain;

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      description = "Breaks something in mid-run. One of: ${COMPLETION-CANDIDATES}.")
  @Nullable Fault fault;

  @Option(
      names = "--server-cpus",
      paramLabel = "LIST",
      description = "Pins the servers to these CPUs, such as 0-7.")
  @Nullable String serverCpus;

  @Option(
      names = "--node-cpus",
      paramLabel = "LIST",
      description = "Pins the nodes to these CPUs, such as 8-19.")
  @Nullable String nodeCpus;

  @Option(
      names = "--server-option",
      paramLabel = "OPTION",
      description = "A JVM option for the servers. May be repeated.")
  List<String> serverOptions = new ArrayList<>();

  @Option(
      names = "--node-option",
      paramLabel = "OPTION",
      description = "A JVM option for the nodes, such as -Xmx4g. May be repeated.")
  List<String> nodeOptions = new ArrayList<>();

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where to make the run's directory; choose a real disk." + DEFAULT)
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keeps the run's directory, with its logs.")
  boolean keep;

  @Option(names = "--json", description = "Prints the result as one line of JSON.")
  boolean json;

  @Override
  boolean run() {
    Result result = new Benchmark(settings(), this::remark).run();
    new Report(result, json ? this::remark : this::print).printAll();
    if (json) {
      printJson(result);
    }
    return result.passed();
  }

  private Settings settings() {
    int threadCount = Objects.requireNonNullElse(threads, workload.defaultThreads());
    int warmUp = Objects.requireNonNullElse(warmUpSeconds, Math.min(seconds, 20));
    requireOneStripe(stripes);
    requireRange("--nodes", nodes, fault != null && fault.strikesNode() ? 2 : 1, 1000);
    requireRange("--threads", threadCount, 1, 10_000);
    requireRange("--seconds", seconds, 1, MAX_SECONDS);
    requireRange("--warm-up", warmUp, 0, MAX_SECONDS);
    requireRange("--sessions", sessions, nodes, 100_000_000);
    require(rate == null || (rate > 0 && rate < 1e9), "--rate must be above 0 and below 1e9");
    return new Settings(
        workload,
        new Scale(nodes, threadCount, sessions, seed),
        warmUp,
        seconds,
        Objects.requireNonNullElse(rate, 0.0),
        fault == null ? Map.of() : Map.of((seconds - 1) / 2, fault),
        new Machine(
            pinned("--server-cpus", serverCpus).plusOptions(serverOptions),
            pinned("--node-cpus", nodeCpus)
                .plusOptions(Machine.NODE_OPTIONS)
                .plusOptions(nodeOptions),
            parent,
            keep));
  }

  private Jvm pinned(String option, @Nullable String cpus) {
    require(
        cpus == null || cpus.matches("\\d+(-\\d+)?(,\\d+(-\\d+)?)*"),
        option + " takes a list of CPUs, such as 0-3,8");
    return Jvm.current().withCpus(cpus);
  }

  private void requireRange(String option, int value, int lowest, int highest) {
    require(
        value >= lowest && value <= highest,
        "%s must be from %d to %d, not %d".formatted(option, lowest, highest, value));
  }
}
