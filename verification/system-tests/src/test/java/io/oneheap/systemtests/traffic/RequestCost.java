package io.oneheap.systemtests.traffic;

import com.sun.management.ThreadMXBean;
import io.oneheap.Heap;
import io.oneheap.NodeStatistics;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;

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

  /**
   * Makes the requests one by one, and returns the lower quartile of each count. That leaves out
   * the node's ticks and renewals, which fall into more of the requests on a busy machine.
   */
  static RequestCost ofTypical(Heap heap, int requests, IntConsumer request) {
    long[] threadIds =
        Thread.getAllStackTraces().keySet().stream()
            .filter(each -> each == Thread.currentThread() || each.getName().startsWith("oneheap-"))
            .mapToLong(Thread::getId)
            .toArray();
    List<RequestCost> costs = new ArrayList<>();
    for (int i = 0; i < requests; i++) {
      costs.add(of(heap, threadIds, request, i));
    }
    return new RequestCost(
        quartile(costs, RequestCost::sleeps),
        quartile(costs, RequestCost::allocatedBytes),
        quartile(costs, RequestCost::bytesSent),
        quartile(costs, RequestCost::bytesReceived),
        quartile(costs, RequestCost::engineLocks));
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

  private static long quartile(List<RequestCost> costs, ToLongFunction<RequestCost> count) {
    return costs.stream().mapToLong(count).sorted().toArray()[costs.size() / 4];
  }
}
