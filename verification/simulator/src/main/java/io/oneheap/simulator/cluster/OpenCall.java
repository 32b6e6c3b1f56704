package io.oneheap.simulator.cluster;

import io.oneheap.HeapException;
import io.oneheap.node.strand.Viewpoint;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.world.World;
import java.util.Objects;

/** A thread's call on a shared object. Its reads show one moment until something starts another. */
final class OpenCall {
  /** A moment may end at an age of 2 s, by a clock that drifts. */
  private static final long YOUNG_NANOS = 1700 * World.MILLISECOND;

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final boolean[] flag;
  private MomentReads reads;

  /** No later than the present moment opened. */
  private long sinceNanos;

  private boolean hasRead;

  OpenCall(SimulatedCluster cluster, SimulatedNode node, Viewpoint view) {
    this.cluster = cluster;
    this.node = node;
    this.flag = Objects.requireNonNull(view.enterCall());
    this.reads = new MomentReads(cluster, node);
    this.sinceNanos = cluster.world.nowNanos();
  }

  long sinceNanos() {
    return sinceNanos;
  }

  /** Returns whether the moment may be open already. The next read then checks no lease. */
  boolean hasRead() {
    return hasRead;
  }

  /** The next read may be in a new moment. */
  void mayRenew() {
    reads.check();
    reads = new MomentReads(cluster, node);
  }

  /** The next read must be in a new moment. */
  void renews() {
    mayRenew();
    sinceNanos = cluster.world.nowNanos();
    hasRead = false;
  }

  /** Call this when a read has returned. The result is what else its moment has shown. */
  MomentReads afterRead(LockedCell cell) {
    hasRead = true;
    // The thread may know of a new object from outside the heap, and it may be after the moment.
    if (cluster.layout.isNew(cell) || cluster.world.nowNanos() - sinceNanos > YOUNG_NANOS) {
      mayRenew();
    }
    return reads;
  }

  /** Returns whether the failure is the loss of the moment, with a cause. */
  boolean excuses(HeapException failure) {
    return String.valueOf(failure.getMessage()).contains("moment") && reads.mayBeLost();
  }

  void end() {
    flag[0] = false;
    reads.check();
  }
}
