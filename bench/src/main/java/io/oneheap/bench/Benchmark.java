package io.oneheap.bench;

import io.oneheap.bench.node.Messages;
import io.oneheap.bench.node.Order;
import io.oneheap.bench.workload.Findings;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.NodeProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A run from start to finish, on a cluster of its own. */
public final class Benchmark {
  /** For loading and for the audit. A node that dies is noticed at once. */
  private static final Duration STEP_LIMIT = Duration.ofHours(1);

  private static final int SESSIONS_PER_AUDITOR = 12_500;

  private final Settings settings;
  private final Consumer<String> progress;

  /** {@code progress} is given a line for each step, and for each second of the run. */
  public Benchmark(Settings settings, Consumer<String> progress) {
    this.settings = settings;
    this.progress = progress;
  }

  public Result run() {
    try (Rig rig = new Rig(settings)) {
      LocalCluster cluster = rig.launchServers();
      progress.accept("Starting an active and two mirrors in " + cluster.directory());
      cluster.awaitServing();

      progress.accept("Starting " + settings.scale().nodes() + " nodes and loading the data");
      List<NodeProcess> nodes = rig.startNodes("node", settings.scale().nodes());
      ask(nodes, Order.LOAD);

      if (settings.warmUpSeconds() > 0) {
        progress.accept("Warming up for " + settings.warmUpSeconds() + " s");
        new Measurement(rig, nodes, settings.warmUpSeconds(), line -> {}).run(0, Map.of());
      }
      progress.accept("Running " + settings.workload() + " for " + settings.seconds() + " s");
      Measurement measurement = new Measurement(rig, nodes, settings.seconds(), progress);
      measurement.run(settings.ratePerSecond(), settings.faults());

      progress.accept("Auditing from new nodes, which know only what the servers saved");
      NodeProcess.stopAll(nodes);
      return Result.of(settings, measurement, audit(rig));
    }
  }

  private Findings audit(Rig rig) {
    int wanted = Math.max(1, settings.scale().sessions() / SESSIONS_PER_AUDITOR);
    List<NodeProcess> auditors =
        rig.startNodes("auditor", Math.min(wanted, settings.scale().nodes()));
    Findings findings = new Findings();
    ask(auditors, Order.AUDIT).forEach(line -> findings.add(Messages.read(line, Findings.class)));
    return findings;
  }

  private static List<String> ask(List<NodeProcess> nodes, Order order) {
    nodes.forEach(node -> node.send(Messages.write(order)));
    return nodes.stream().map(node -> node.receive(STEP_LIMIT)).toList();
  }
}
