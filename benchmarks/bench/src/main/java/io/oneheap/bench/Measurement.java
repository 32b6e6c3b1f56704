package io.oneheap.bench;

import io.oneheap.bench.node.Messages;
import io.oneheap.bench.node.Order;
import io.oneheap.bench.node.Phase;
import io.oneheap.bench.node.Readings;
import io.oneheap.bench.node.Second;
import io.oneheap.bench.rig.LocalNode;
import io.oneheap.bench.rig.Node;
import io.oneheap.bench.rig.Rig;
import io.oneheap.cluster.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One phase on all the nodes: starts it, strikes on time, and gathers what they report. */
final class Measurement {
  private static final int TICKS_PER_SECOND = 10;
  private static final Duration TICK = Duration.ofSeconds(1).dividedBy(TICKS_PER_SECOND);

  /** Time for every node to get its order and start its threads. */
  private static final Duration LEAD = Duration.ofMillis(500);

  /** Longer than a node waits for its last requests. */
  private static final Duration LAST_REPORT_LIMIT = Duration.ofMinutes(3);

  private final Rig rig;
  private final List<Node> nodes;
  private final Phase phase;
  private final Consumer<String> progress;
  private final Timeline timeline;
  private final Costs costs;
  private final List<Injection> injections = new ArrayList<>();
  private final Set<Node> killed = new HashSet<>();
  private int nodesStruck;
  private int secondsShown;

  Measurement(Rig rig, List<Node> nodes, Phase phase, Consumer<String> progress) {
    this.rig = rig;
    this.nodes = nodes;
    this.phase = phase;
    this.progress = progress;
    this.timeline = new Timeline(nodes.size(), phase.seconds());
    this.costs = new Costs(rig.servers());
  }

  Figures run(Map<Integer, Fault> faults) {
    long startNanos = System.nanoTime() + LEAD.toNanos();
    long startEpochMillis = System.currentTimeMillis() + LEAD.toMillis();
    String order = Messages.writeOrder(new Order.Start(startEpochMillis, phase));
    nodes.forEach(node -> node.send(order));

    awaitTick(startNanos, 0);
    costs.sample();
    for (int tick = 1; tick <= phase.seconds() * TICKS_PER_SECOND; tick++) {
      awaitTick(startNanos, tick);
      gather();
      int second = tick / TICKS_PER_SECOND;
      Fault fault = faults.get(second);
      if (fault != null && tick % TICKS_PER_SECOND == TICKS_PER_SECOND / 2) {
        strike(fault, second);
      }
      injections.forEach(Injection::follow);
    }
    injections.forEach(Injection::endFreeze);
    costs.sample();
    gatherTheRest();
    return Figures.of(phase, timeline, costs, injections, gatherReadings());
  }

  private static void awaitTick(long startNanos, int tick) {
    Duration left = TICK.multipliedBy(tick).minusNanos(System.nanoTime() - startNanos);
    if (!left.isNegative()) {
      Await.sleep(left);
    }
  }

  private void strike(Fault fault, int second) {
    costs.sample();
    Node node = nodes.get(nodesStruck);
    Injection injection = new Injection(fault, second, rig, ((LocalNode) node).process());
    injections.add(injection);
    if (fault.strikesNode()) {
      timeline.strike(nodesStruck++);
      if (fault != Fault.FREEZE_NODE) {
        killed.add(node);
      }
    }
    progress.accept("  >>> " + fault + ": " + injection.victims());
  }

  private void gather() {
    for (int index = 0; index < nodes.size(); index++) {
      while (owesReports(index)) {
        Optional<String> line = nodes.get(index).poll(Duration.ZERO);
        if (line.isEmpty()) {
          break;
        }
        add(index, line.get());
      }
    }
  }

  private void gatherTheRest() {
    for (int index = 0; index < nodes.size(); index++) {
      while (owesReports(index)) {
        add(index, nodes.get(index).receive(LAST_REPORT_LIMIT));
      }
    }
  }

  private Map<String, Double> gatherReadings() {
    Map<String, Double> highest = new TreeMap<>();
    for (Node node : nodes) {
      if (!killed.contains(node)) {
        Messages.read(node.receive(LAST_REPORT_LIMIT), Readings.class)
            .byName()
            .forEach((name, value) -> highest.merge(name, value, Math::max));
      }
    }
    return highest;
  }

  private boolean owesReports(int index) {
    return !timeline.hasAllFrom(index) && !killed.contains(nodes.get(index));
  }

  private void add(int index, String line) {
    timeline.add(index, Messages.read(line, Second.class));
    while (secondsShown < timeline.completeSeconds()) {
      Tally tally = timeline.second(secondsShown++);
      progress.accept(
          String.format(
              Locale.ROOT,
              "  %3d s %,9d requests   p99 %,7.1f ms   slowest %,7.1f ms   %,d exceptions",
              secondsShown,
              tally.requests(),
              tally.latencies().p99Millis(),
              tally.longestMillis(),
              tally.failed()));
    }
  }
}
