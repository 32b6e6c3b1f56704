package io.oneheap.bench;

import io.oneheap.bench.rig.Machine;
import io.oneheap.bench.rig.Subject;
import io.oneheap.bench.workload.Scale;
import io.oneheap.bench.workload.WorkloadKind;

/** What to measure. */
public record Settings(
    WorkloadKind workload,
    Scale scale,
    WarmUp warmUp,
    Plan plan,
    Subject subject,
    Machine machine) {

  /**
   * Lasts at least {@code leastSeconds}, and goes on to {@code mostSeconds} while nodes compile.
   */
  public record WarmUp(int leastSeconds, int mostSeconds) {}
}
