package io.oneheap.systemtests.traffic;

import com.sun.management.ThreadMXBean;
import io.oneheap.Heap;
import io.oneheap.NodeStatistics;
import io.oneheap.cluster.Await;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What one request costs its node.
 *
 * @param sleeps how often the caller slept, each of which is two thread switches
 * @param allocatedBytes by the caller and by all the node's own threads
 * @param engineLocks the write locks that it took under the node's mutex, and not through a lane
 */
record RequestCost(
    long sleeps, long allocatedBytes, long bytesSent, long bytesReceived, long engineLocks)
    implements Serializable {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** How often a node does its upkeep. */
  private static final Duration TICK = Duration.ofMillis(25);

  private static final int IDLE_TICKS = 20;

  /**
   * Makes the requests one by one, and returns the lower quartile of each count. That leaves out
   * the node's ticks and renewals, which fall into more of the requests on a busy machine. If the
   * disks are so slow that a tick falls into most, what idle ticks allocate is taken off.
   */
  static RequestCost ofTypical(Heap heap, int requests, IntConsumer request) {
    long[] threadIds =
        Thread.getAllStackTraces().keySet().stream()
            .filter(each -> each == Thread.currentThread() || each.getName().startsWith("oneheap-"))
            .mapToLong(Thread::getId)
            .toArray();
    List<RequestCost> costs = new ArrayList<>();
    long[] ticks = new long[requests];
    for (int i = 0; i < requests; i++) {
      long began = System.nanoTime();
      costs.add(of(heap, threadIds, request, i));
      ticks[i] = Math.round((System.nanoTime() - began) / (double) TICK.toNanos());
    }
    long tickBytes = allocatedByATick(heap, threadIds);
    return new RequestCost(
        quartile(costs.stream().mapToLong(RequestCost::sleeps)),
        quartile(
            IntStream.range(0, requests)
                .mapToLong(i -> costs.get(i).allocatedBytes - ticks[i] * tickBytes)),
        quartile(costs.stream().mapToLong(RequestCost::bytesSent)),
        quartile(costs.stream().mapToLong(RequestCost::bytesReceived)),
        quartile(costs.stream().mapToLong(RequestCost::engineLocks)));
  }

  private static long allocatedByATick(Heap heap, long[] threadIds) {
    return quartile(
        IntStream.range(0, IDLE_TICKS)
            .mapToLong(i -> of(heap, threadIds, idle -> Await.sleep(TICK), i).allocatedBytes));
  }

  private static RequestCost of(Heap heap, long[] threadIds, IntConsumer request, int number) {
    NodeStatistics before = heap.statistics();
    long sleepsBefore = sleepsSoFar();
    long[] allocatedBefore = THREADS.getThreadAllocatedBytes(threadIds);
    request.accept(number);
    long[] allocatedAfter = THREADS.getThreadAllocatedBytes(threadIds);
    long sleepsAfter = sleepsSoFar();
    NodeStatistics after = heap.statistics();
    return new RequestCost(
        sleepsAfter - sleepsBefore,
        Arrays.stream(allocatedAfter).sum() - Arrays.stream(allocatedBefore).sum(),
        after.bytesSent() - before.bytesSent(),
        after.bytesReceived() - before.bytesReceived(),
        engineLocksSoFar(after) - engineLocksSoFar(before));
  }

  private static long sleepsSoFar() {
    return THREADS.getThreadInfo(Thread.currentThread().getId()).getWaitedCount();
  }

  private static long engineLocksSoFar(NodeStatistics counts) {
    return counts.acquisitions() - counts.laneAcquisitions();
  }

  private static long quartile(LongStream counts) {
    long[] sorted = counts.sorted().toArray();
    return sorted[sorted.length / 4];
  }
}
