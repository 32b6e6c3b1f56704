package io.oneheap.cli;

import io.oneheap.bench.Benchmark;
import io.oneheap.bench.Fault;
import io.oneheap.bench.Plan;
import io.oneheap.bench.Report;
import io.oneheap.bench.Result;
import io.oneheap.bench.Settings;
import io.oneheap.bench.Settings.WarmUp;
import io.oneheap.bench.rig.Subject;
import io.oneheap.bench.servers.Peer;
import io.oneheap.bench.workload.Scale;
import io.oneheap.bench.workload.WorkloadKind;
import io.oneheap.cluster.Jvm;
import io.oneheap.protocol.net.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    sortOptions = false,
    abbreviateSynopsis = true,
    description =
        "Measures a workload, by default on a local cluster of its own. Fails if the audit does.")
@SuppressWarnings("NullAway.Init") // picocli sets the workload
final class BenchCommand extends Subcommand {
  static final int MAX_NODES = 1000;
  private static final String DEFAULT = " Default: ${DEFAULT-VALUE}.";
  private static final int MAX_SECONDS = 86_400;
  private static final int MAX_DEFAULT_WARM_UP_SECONDS = 120;

  @Parameters(paramLabel = "WORKLOAD", description = "One of: ${COMPLETION-CANDIDATES}.")
  WorkloadKind workload;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Node processes. Default: 8; spill: 2.")
  @Nullable Integer nodes;

  @Option(
      names = "--threads",
      paramLabel = "N",
      split = ",",
      description =
          "Threads on each node; each number is a phase. Default: 32; hot, holds: 25; spill: 1.")
  List<Integer> threads = new ArrayList<>();

  @Option(
      names = "--logging",
      paramLabel = "PERCENT",
      description = "For hot: the share of sections that log a line." + DEFAULT)
  int logging;

  @Option(
      names = "--in-place",
      paramLabel = "PERCENT",
      description = "For hot: the share of sections that cannot be shipped." + DEFAULT)
  int inPlace;

  @Option(
      names = "--rate",
      paramLabel = "N",
      split = ",",
      description =
          "Offers N requests a second in all, in an open loop; each number is a phase."
              + " Default: 0, a closed loop.")
  List<Double> rates = new ArrayList<>();

  @Option(names = "--seconds", paramLabel = "N", description = "The length of a phase." + DEFAULT)
  int seconds = 15;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description =
          "How long to run a closed loop first. Default: until the nodes stop compiling, but at"
              + " most 4 times --seconds, and 2 minutes.")
  @Nullable Integer warmUpSeconds;

  @Option(names = "--sessions", paramLabel = "N", description = "Booking sessions." + DEFAULT)
  int sessions = 100_000;

  @Option(
      names = "--stripes",
      paramLabel = "N",
      description = "How many stripes the run's own cluster has. Default: 1.")
  @Nullable Integer stripes;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Decides the data and the requests. Default: a fresh one.")
  long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Mixin final SeatStepOptions seatStep = new SeatStepOptions();

  // Shows what TLS costs: medians of 132,000 bookings a second against 153,000, though runs
  // differed by more. Off, since the peers run in plain text. Turn it on to size a cluster that
  // will use TLS. See journal/decisions/security.md.
  @Option(names = "--tls", description = "Puts mutual TLS on every link of the run's own cluster.")
  boolean tls;

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      description = "Breaks something in mid-run. One of: ${COMPLETION-CANDIDATES}.")
  @Nullable Fault fault;

  @Option(
      names = "--peer",
      paramLabel = "NAME",
      description = "Measures another product on the same work. An unknown name lists them all.")
  @Nullable String peer;

  @Option(
      names = "--servers",
      paramLabel = "HOST:PORT",
      description = "Measures servers that run already, with an empty heap. One address is enough.")
  @Nullable String servers;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "With --servers: takes the nodes from the `oneheap bench-worker`s that call here.")
  @Nullable String listen;

  @Option(
      names = "--server-cpus",
      paramLabel = "LIST",
      description = "Pins the servers to these CPUs, such as 0-7. All stripes share them.")
  @Nullable String serverCpus;

  @Option(
      names = "--server-option",
      paramLabel = "OPTION",
      description = "A JVM option for the servers. May be repeated.")
  List<String> serverOptions = new ArrayList<>();

  @Mixin final NodeMachineOptions here = new NodeMachineOptions();

  // Turn it on for scripts, which can parse it. Off, since people read the text. It has no measured
  // gain; journal/decisions/benchmark-method.md covers the command.
  @Option(names = "--json", description = "Prints the result as one line of JSON.")
  boolean json;

  @Override
  boolean run() {
    Settings settings = settings();
    Result result = new Benchmark(settings, this::remark).run();
    new Report(result, json ? this::remark : this::print).printAll();
    if (json) {
      printJson(result.toJson());
    }
    Peer other = settings.subject().peer();
    return result.passed() || (other != null && other.losesUpdates());
  }

  private Settings settings() {
    int nodeCount = Objects.requireNonNullElse(nodes, workload.defaultNodes());
    List<Integer> counts = threads.isEmpty() ? List.of(workload.defaultThreads()) : threads;
    requireStripes(stripes);
    requireRange("--nodes", nodeCount, fault != null && fault.strikesNode() ? 2 : 1, MAX_NODES);
    counts.forEach(count -> requireRange("--threads", count, 1, 10_000));
    requireRange("--seconds", seconds, 1, MAX_SECONDS);
    requireRange("--sessions", sessions, nodeCount, 100_000_000);
    Scale scale =
        new Scale(
            nodeCount,
            Collections.max(counts),
            sessions,
            seed,
            seatStep.isPlain(this),
            logging,
            inPlace);
    Subject subject = subject();
    requireRange("--logging", logging, 0, 100);
    requireRange("--in-place", inPlace, 0, 100 - logging);
    require(
        logging + inPlace == 0 || (workload == WorkloadKind.HOT && subject.peer() == null),
        "--logging and --in-place apply only to hot, on OneHeap");
    Jvm jvm =
        NodeMachineOptions.pinned(this, "--server-cpus", serverCpus).plusOptions(serverOptions);
    Plan plan = plan(scale, counts, subject.isLocal());
    return new Settings(
        workload, scale, warmUp(), plan, subject, here.machine(this, jvm, nodeCount));
  }

  private Subject subject() {
    Peer other = peer == null ? null : parse("--peer", peer, Peer::named);
    if (other != null) {
      List<WorkloadKind> known = Stream.of(WorkloadKind.values()).filter(other::runs).toList();
      require(known.contains(workload), "--peer " + peer + " runs only " + known);
    }
    require(
        listen == null || servers != null, "--listen needs --servers that the workers can reach");
    require(
        !tls || (peer == null && servers == null),
        "--tls is for the cluster that a run starts. For other servers, set ONEHEAP_CONFIG");
    require(
        peer == null || stripes == null || stripes == 1,
        "--stripes is for OneHeap, not for --peer");
    return new Subject(
        other,
        servers == null ? List.of() : parse("--servers", servers, Topology::parse).all(),
        stripes,
        tls,
        listen == null ? null : NodeMachineOptions.driver(this, "--listen", listen));
  }

  private WarmUp warmUp() {
    if (warmUpSeconds == null) {
      return new WarmUp(0, Math.min(4 * seconds, MAX_DEFAULT_WARM_UP_SECONDS));
    }
    requireRange("--warm-up", warmUpSeconds, 0, MAX_SECONDS);
    return new WarmUp(warmUpSeconds, warmUpSeconds);
  }

  private Plan plan(Scale scale, List<Integer> counts, boolean canStrike) {
    require(
        fault == null || canStrike, "--fault strikes only the OneHeap cluster that a run starts");
    rates.forEach(rate -> require(rate >= 0 && rate < 1e9, "--rate must be from 0 to below 1e9"));
    require(
        !Plan.isFixedFor(workload) || (counts.size() == 1 && rates.size() <= 1 && fault == null),
        workload + " has its own phases, so it takes one --threads, one --rate and no --fault");
    Plan plan = Plan.of(workload, scale, seconds, counts, rates.isEmpty() ? List.of(0.0) : rates);
    if (!canStrike) {
      return plan.withoutFaults();
    }
    return fault == null ? plan : plan.withFaults(Map.of((seconds - 1) / 2, fault));
  }

  private void requireRange(String option, int value, int lowest, int highest) {
    require(
        value >= lowest && value <= highest,
        "%s must be from %d to %d, not %d".formatted(option, lowest, highest, value));
  }
}
