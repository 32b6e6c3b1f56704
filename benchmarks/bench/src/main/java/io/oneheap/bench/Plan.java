package io.oneheap.bench;

import io.oneheap.bench.node.Phase;
import io.oneheap.bench.workload.Scale;
import io.oneheap.bench.workload.WorkloadKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The phases of a run, in order. They share their nodes, so they compare well.
 *
 * @param headline the phase that stands for the run; if null, the fastest with a p99 within 10 ms
 * @param reference the phase that the others are compared with, if any
 * @param faults what to break in the last phase, by the second in the middle of which it happens
 */
public record Plan(
    List<Phase> phases,
    @Nullable String headline,
    @Nullable String reference,
    Map<Integer, Fault> faults) {
  private static final double FARE_CHANGES_PER_SECOND = 100;

  /** Returns whether the workload has phases of its own, and so takes one rate and no fault. */
  public static boolean isFixedFor(WorkloadKind workload) {
    return workload == WorkloadKind.FANOUT || workload == WorkloadKind.SPILL;
  }

  /** Has a phase for each pair of a number of threads and a rate, where 0 is a closed loop. */
  public static Plan of(
      WorkloadKind workload, Scale scale, int seconds, List<Integer> threads, List<Double> rates) {
    boolean hasFares = workload == WorkloadKind.DAY || workload == WorkloadKind.SHOP;
    double chores = hasFares ? FARE_CHANGES_PER_SECOND : 0;
    List<Phase> phases = new ArrayList<>();
    for (int count : threads) {
      for (double rate : rates) {
        String loop = rate == 0 ? "closed loop" : Math.round(rate) + "/s offered";
        phases.add(new Phase(count + " threads, " + loop, seconds, count, rate, chores));
      }
    }
    return switch (workload) {
      case FANOUT -> fanout(phases.get(0), scale);
      case SPILL -> spill(phases.get(0), scale);
      default -> new Plan(phases, null, null, Map.of());
    };
  }

  public Plan withFaults(Map<Integer, Fault> newFaults) {
    return new Plan(phases, headline, reference, newFaults);
  }

  /** Leaves out the phase that needs a fault. */
  public Plan withoutFaults() {
    int kept = faults.isEmpty() ? phases.size() : phases.size() - 1;
    return new Plan(phases.subList(0, kept), headline, reference, Map.of());
  }

  /** The reference comes after the others, so that warming up cannot flatter them. */
  private static Plan fanout(Phase base, Scale scale) {
    Phase busy = base.withChores("10000 changes/s", 10_000);
    Phase quiet = base.withChores("no changes", 0);
    List<Phase> phases =
        new ArrayList<>(List.of(base.withChores("100 changes/s", 100), busy, quiet));
    if (scale.nodes() == 1) {
      return new Plan(phases, busy.name(), quiet.name(), Map.of());
    }
    phases.add(busy.withChores("frozen reader", busy.choresPerSecond()));
    return new Plan(phases, busy.name(), quiet.name(), Map.of(0, Fault.FREEZE_NODE));
  }

  private static Plan spill(Phase base, Scale scale) {
    Phase before = base.withChores("before the scan", 0);
    Phase scan = base.withChores("scan", (double) scale.sessions() / base.seconds());
    Phase after = base.withChores("after the scan", 0);
    return new Plan(List.of(before, scan, after), scan.name(), before.name(), Map.of());
  }
}
