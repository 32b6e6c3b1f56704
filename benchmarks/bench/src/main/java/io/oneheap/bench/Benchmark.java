package io.oneheap.bench;

import io.oneheap.bench.node.Assignment.Role;
import io.oneheap.bench.node.Messages;
import io.oneheap.bench.node.Order;
import io.oneheap.bench.node.Phase;
import io.oneheap.bench.rig.Machine;
import io.oneheap.bench.rig.Node;
import io.oneheap.bench.rig.Rig;
import io.oneheap.bench.servers.Peer;
import io.oneheap.bench.servers.Workspace;
import io.oneheap.bench.workload.Findings;
import io.oneheap.bench.workload.Ledgers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A run from start to finish. */
public final class Benchmark {
  /** For loading and for the audit. A node that dies is noticed at once. */
  private static final Duration STEP_LIMIT = Duration.ofHours(1);

  private static final int SESSIONS_PER_AUDITOR = 12_500;
  private static final int MOST_AUDITORS = 32;

  private static final int WARM_UP_ROUND_SECONDS = 4;

  /** The nodes are warm once they spend less than this share of a round compiling. */
  private static final double QUIET_COMPILER_SHARE = 0.05;

  private final Settings settings;
  private final Consumer<String> progress;

  /** {@code progress} is given a line for each step, and for each second of the run. */
  public Benchmark(Settings settings, Consumer<String> progress) {
    this.settings = settings;
    this.progress = progress;
  }

  public Result run() {
    Machine machine = settings.machine();
    try (Workspace workspace = new Workspace(machine.parent(), machine.keep())) {
      Rig rig =
          new Rig(
              settings.workload(),
              settings.scale(),
              settings.subject(),
              machine,
              workspace,
              progress);
      List<Node> nodes = load(rig);
      int warmUpSeconds = warmUp(rig, nodes);
      List<Figures> phases = measure(rig, nodes);

      Peer peer = settings.subject().peer();
      if (peer != null && !peer.keepsData()) {
        rig.stop(nodes);
        return Result.of(settings, warmUpSeconds, phases, null);
      }
      progress.accept("Auditing from new nodes, which know only what the servers saved");
      rig.stop(nodes);
      return Result.of(settings, warmUpSeconds, phases, audit(rig, nodes));
    }
  }

  private List<Node> load(Rig rig) {
    int count = settings.scale().nodes();
    progress.accept("Starting " + count + " nodes and loading the data");
    boolean replaced = settings.workload().startsCold();
    List<Node> nodes = rig.startNodes(replaced ? Role.LOADER : Role.NODE, count);
    ask(nodes, new Order.Load());
    if (replaced) {
      rig.stop(nodes);
      nodes = rig.startNodes(Role.NODE, count);
    }
    ask(nodes, new Order.Prepare());
    return nodes;
  }

  /** Runs the first phase as a closed loop, and returns for how many seconds. */
  private int warmUp(Rig rig, List<Node> nodes) {
    Settings.WarmUp limits = settings.warmUp();
    Phase first = settings.plan().phases().get(0);
    int seconds = 0;
    for (boolean quiet = false; !quiet && seconds < limits.mostSeconds(); ) {
      int round = Math.max(limits.leastSeconds() - seconds, WARM_UP_ROUND_SECONDS);
      round = Math.min(round, limits.mostSeconds() - seconds);
      Phase phase = new Phase("warm-up", round, first.threads(), 0, first.choresPerSecond());
      Figures figures = new Measurement(rig, nodes, phase, line -> {}).run(Map.of());
      seconds += round;
      quiet = figures.compilerShare() < QUIET_COMPILER_SHARE;
      progress.accept(
          "Warmed up for %d s: %d requests/s, with the nodes compiling %d%% of the time"
              .formatted(
                  seconds,
                  Math.round(figures.requestsPerSecond()),
                  Math.round(100 * figures.compilerShare())));
    }
    return seconds;
  }

  private List<Figures> measure(Rig rig, List<Node> nodes) {
    Plan plan = settings.plan();
    List<Figures> results = new ArrayList<>();
    for (Phase phase : plan.phases()) {
      progress.accept(
          "Running %s for %d s: %s".formatted(settings.workload(), phase.seconds(), phase.name()));
      boolean isLast = results.size() == plan.phases().size() - 1;
      results.add(
          new Measurement(rig, nodes, phase, progress).run(isLast ? plan.faults() : Map.of()));
    }
    return results;
  }

  private Findings audit(Rig rig, List<Node> nodes) {
    Ledgers ledgers = new Ledgers();
    nodes.forEach(node -> ledgers.add(node.ledger()));
    int wanted = Math.min(MOST_AUDITORS, settings.scale().sessions() / SESSIONS_PER_AUDITOR);
    List<Node> auditors = rig.startNodes(Role.AUDITOR, Math.max(1, Math.min(wanted, nodes.size())));
    Findings findings = new Findings();
    ask(auditors, new Order.Audit(ledgers.toText()))
        .forEach(line -> findings.add(Messages.read(line, Findings.class)));
    return findings;
  }

  private static List<String> ask(List<Node> nodes, Order order) {
    String line = Messages.writeOrder(order);
    nodes.forEach(node -> node.send(line));
    return nodes.stream().map(node -> node.receive(STEP_LIMIT)).toList();
  }
}
