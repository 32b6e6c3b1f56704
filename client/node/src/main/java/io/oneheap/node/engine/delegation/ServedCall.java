package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Origin;
import io.oneheap.protocol.Shipment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call that this node was asked to serve. */
final class ServedCall {
  /** That of the stripe which has passed it on, and which takes its answer. */
  final Membership membership;

  final long caller;
  final long number;
  final Origin origin;

  /** The ids of the write locks that its caller holds. */
  final List<Long> callersLocks;

  /** Whether its caller has a section that could go on to write. */
  final boolean goesOn;

  final @Nullable Object[] arguments;
  final long arrivedNanos;

  /** Null for a delegated call. */
  final @Nullable Shipment shipment;

  /** How far the stripe's stream had come when the call did. */
  final long arrivedThrough;

  /** The set of the stripes that its body is likely to use. */
  long stripes;

  /** What it is likely to read on other stripes, and has yet to get. */
  List<Handle> lacking = List.of();

  /** What its earlier tries have had to fetch. Its caller learns to name such objects. */
  List<Handle> fetched = List.of();

  /** Its number in its executor's queue. */
  long place;

  boolean wasReady;

  // Guarded by this: the core may take a call back while a worker is about to begin it.
  private boolean hasBegun;
  private boolean isTakenBack;

  int timesLackedLock;
  int timesLackedCopy;
  long setAsideNanos;

  /** Whether it has been among the {@link DoubtfulCalls}. */
  boolean wasDoubted;

  /** Whether this node lacks something for it, so that its caller's had better keep the lock. */
  boolean isHoldersFault;

  /** Prints its lines on this node, if it has written and has any. */
  @Nullable Runnable lines;

  /** The strand that got what the call last lacked, and may be holding it. */
  @Nullable Strand fetcher;

  ServedCall(
      Membership membership,
      long caller,
      long number,
      Origin origin,
      @Nullable List<Long> callersLocks,
      @Nullable Object[] arguments,
      @Nullable Shipment shipment,
      long arrivedNanos) {
    this.membership = membership;
    this.caller = caller;
    this.number = number;
    this.origin = origin;
    this.callersLocks = callersLocks == null ? List.of() : callersLocks;
    this.goesOn = shipment == null ? callersLocks != null : !shipment.locks().isEmpty();
    this.arguments = arguments;
    this.shipment = shipment;
    this.arrivedNanos = arrivedNanos;
    this.arrivedThrough = membership.timeline.through();
    this.stripes = membership.bit();
  }

  /** Returns false if it has been taken back, and must not run. */
  synchronized boolean begin() {
    hasBegun = !isTakenBack;
    return hasBegun;
  }

  /** Returns false if it has begun. */
  synchronized boolean takeBack() {
    isTakenBack = !hasBegun;
    return isTakenBack;
  }

  synchronized boolean isTakenBack() {
    return isTakenBack;
  }

  boolean is(long itsCaller, long itsNumber) {
    return number == itsNumber && caller == itsCaller;
  }

  /**
   * Returns the floor of its body, which also covers any batch that the stripe made it wait for.
   */
  long floor() {
    boolean waited = shipment != null && shipment.afterBatch() != 0;
    return waited ? Math.max(origin.floor(), arrivedThrough) : origin.floor();
  }
}
