package io.oneheap.simulator.workload;

import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.trace.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the {@link Counter}s. Their object has only numbers, so unlike the cells it changes in
 * place, and its drafts have no version.
 */
public final class Counts {
  private static final int MAX_SECTIONS = 400;

  private final SimulatedCluster cluster;
  private final List<Counter> counters = new ArrayList<>();
  private final Set<Long> acknowledged = new HashSet<>();
  private final Map<Long, Long> highestByLock = new HashMap<>();
  private long rushEndNanos;
  private int sections;
  private boolean open;

  public Counts(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  public void open() {
    open = true;
  }

  public void close() {
    open = false;
  }

  public void staff(SimulatedNode node) {
    for (long count = open ? cluster.world.between(1, 2) : 0; count > 0; count--) {
      counters.add(new Counter(cluster, node, this));
    }
  }

  public void rush(long nanos) {
    rushEndNanos = Math.max(rushEndNanos, cluster.world.nowNanos() + nanos);
    counters.forEach(Counter::rouse);
  }

  boolean startsSection() {
    return open && cluster.world.nowNanos() < rushEndNanos && sections++ < MAX_SECTIONS;
  }

  /** Returns the count that the next holder of a lock must see at least. */
  long highestUnder(long lock) {
    return highestByLock.getOrDefault(lock, 0L);
  }

  /** Hears that a section has returned, with the count that it left. */
  void returned(long lock, long count, boolean wrote) {
    Promise.NO_LOST_UPDATE.check(!wrote || acknowledged.add(count), "two counted to %d", count);
    highestByLock.merge(lock, count, Math::max);
  }
}
