package io.oneheap.bench;

import io.oneheap.bench.workload.Scale;
import io.oneheap.bench.workload.WorkloadKind;
import io.oneheap.cluster.Jvm;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * What to measure.
 *
 * @param ratePerSecond the requests that all nodes together offer, or 0 for a closed loop
 * @param faults what to break, by the second of the run in the middle of which it happens
 */
public record Settings(
    WorkloadKind workload,
    Scale scale,
    int warmUpSeconds,
    int seconds,
    double ratePerSecond,
    Map<Integer, Fault> faults,
    Machine machine) {

  /**
   * Where the processes run.
   *
   * @param parent where the run makes its directory
   * @param keep whether that directory stays afterwards
   */
  public record Machine(Jvm servers, Jvm nodes, Path parent, boolean keep) {
    /** Many nodes share one machine, so each sizes its pools as a small machine's JVM would. */
    public static final List<String> NODE_OPTIONS =
        List.of(
            "-Xms2g",
            "-Xmx2g",
            "-XX:+UseG1GC",
            "-XX:+UseTransparentHugePages",
            "-XX:ActiveProcessorCount=2");
  }
}
