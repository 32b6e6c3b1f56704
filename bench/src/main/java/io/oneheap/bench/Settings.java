package io.oneheap.bench;

import io.oneheap.bench.workload.Scale;
import io.oneheap.bench.workload.WorkloadKind;
import io.oneheap.cluster.Jvm;
import java.nio.file.Path;

/** What to measure. */
public record Settings(
    WorkloadKind workload, Scale scale, WarmUp warmUp, Plan plan, Machine machine) {

  /**
   * Lasts at least {@code leastSeconds}, and goes on to {@code mostSeconds} while nodes compile.
   */
  public record WarmUp(int leastSeconds, int mostSeconds) {}

  /**
   * Where the processes run.
   *
   * @param parent where the run makes its directory
   * @param keep whether that directory stays afterwards
   */
  public record Machine(Jvm servers, Jvm nodes, Path parent, boolean keep) {}
}
