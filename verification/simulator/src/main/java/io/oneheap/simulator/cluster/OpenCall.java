package io.oneheap.simulator.cluster;

import io.oneheap.HeapException;
import io.oneheap.node.section.ReadView;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.world.World;
import java.util.Objects;

/** A thread's call on a shared object. Its reads show one moment until something starts another. */
final class OpenCall {
  /** A call may be refused an old version at an age of 30 s, by a clock that drifts. */
  private static final long YOUNG_NANOS = 26 * World.SECOND;

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final ReadView view;
  private final boolean[] flag;
  private MomentReads reads;

  /** No later than the present moment opened. */
  private long sinceNanos;

  /** When the first {@link #reads} of the present moment began. It may outlive several. */
  private long firstReadsNanos;

  private boolean hasRead;
  private boolean atNewObject;

  OpenCall(SimulatedCluster cluster, SimulatedNode node, ReadView view) {
    this.cluster = cluster;
    this.node = node;
    this.view = view;
    this.flag = Objects.requireNonNull(view.enterCall());
    this.reads = new MomentReads(cluster, node);
    this.sinceNanos = cluster.world.nowNanos();
    this.firstReadsNanos = sinceNanos;
  }

  MomentReads reads() {
    return reads;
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
    firstReadsNanos = sinceNanos;
    hasRead = false;
  }

  /** Precedes each try of a read or a scan. */
  void beforeRead() {
    if (!view.isOpen()) {
      firstReadsNanos = reads.openedNanos;
    }
  }

  /** Call this when a read has returned. The result is what else its moment has shown. */
  MomentReads afterRead() {
    hasRead = true;
    return reads;
  }

  /** Notes a read that may yet fail. The thread may know of a new object from outside the heap. */
  void reading(LockedCell cell) {
    beforeRead();
    atNewObject = cluster.layout.isNew(cell);
  }

  /** Returns whether the failure is the end of the moment, with a cause. */
  boolean excuses(HeapException failure) {
    String message = String.valueOf(failure.getMessage());
    return (message.contains("is lost") && reads.mayBeLost(firstReadsNanos))
        || (message.contains("created after its moment") && atNewObject)
        || (message.contains("for over") && cluster.world.nowNanos() - sinceNanos > YOUNG_NANOS);
  }

  void end() {
    flag[0] = false;
    reads.check();
  }
}
