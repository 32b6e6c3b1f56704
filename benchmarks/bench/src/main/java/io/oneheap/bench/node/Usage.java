package io.oneheap.bench.node;

import com.sun.management.OperatingSystemMXBean;
import io.oneheap.NodeStatistics;
import java.lang.management.ManagementFactory;

/** What nodes have used: since a process started, or in some stretch of time. */
public record Usage(
    long cpuNanos,
    long compilerMillis,
    long handOffs,
    long fetches,
    long catchUps,
    long evictions,
    long bytesSent) {
  public static final Usage NONE = new Usage(0, 0, 0, 0, 0, 0, 0);

  static Usage ofProcess() {
    return new Usage(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime(),
        ManagementFactory.getCompilationMXBean().getTotalCompilationTime(),
        0,
        0,
        0,
        0,
        0);
  }

  static Usage ofHeap(NodeStatistics heap) {
    long bytesSent = heap.bytesSent() + heap.upkeepBytesSent();
    return new Usage(
        0, 0, heap.grants(), heap.faults(), heap.catchUps(), heap.evictions(), bytesSent);
  }

  public Usage plus(Usage other) {
    return plus(other, 1);
  }

  public Usage minus(Usage other) {
    return plus(other, -1);
  }

  private Usage plus(Usage other, int times) {
    return new Usage(
        cpuNanos + times * other.cpuNanos,
        compilerMillis + times * other.compilerMillis,
        handOffs + times * other.handOffs,
        fetches + times * other.fetches,
        catchUps + times * other.catchUps,
        evictions + times * other.evictions,
        bytesSent + times * other.bytesSent);
  }
}
