package io.oneheap.bench.rig;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** The JVM options of nodes that share one machine. Every product's nodes get the same. */
public final class NodeOptions {
  private static final long SMALLEST_HEAP_BYTES = 160L << 20;
  private static final long LARGEST_HEAP_BYTES = 2L << 30;
  private static final long ALL_HEAPS_BYTES = 16L << 30;

  /** Each JVM's optimising compiler works for about a minute. More of them would never finish. */
  private static final int MOST_OPTIMISING_NODES = 32;

  private NodeOptions() {}

  /** An equal part of 16 GB, or of a third of the machine's memory if that is less. */
  public static long heapBytes(int nodes) {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long share = Math.min(ALL_HEAPS_BYTES, memory / 3) / nodes;
    return Math.max(SMALLEST_HEAP_BYTES, Math.min(share, LARGEST_HEAP_BYTES));
  }

  /** Each node sizes its pools as a small machine's JVM would. */
  public static List<String> of(int nodes, long heapBytes) {
    String heap = (heapBytes >> 20) + "m";
    List<String> options = new ArrayList<>(List.of("-Xms" + heap, "-Xmx" + heap));
    options.add("-XX:ActiveProcessorCount=2");
    if (nodes <= MOST_OPTIMISING_NODES) {
      options.addAll(
          List.of("-XX:+UseG1GC", "-XX:+UseTransparentHugePages", "-XX:+AlwaysPreTouch"));
      // By default G1 would move whatever a node has cached in each of its next 15 pauses.
      options.add("-XX:MaxTenuringThreshold=1");
    } else {
      // Each of so many nodes gets few requests, and would go on interpreting them for minutes.
      options.addAll(
          List.of(
              "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:CompileThresholdScaling=0.05"));
    }
    return options;
  }
}
