package io.oneheap.node.delegation;

import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.Shipment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call that this node was asked to serve. */
final class ServedCall {
  final long caller;
  final long number;

  /** The ids of the write locks that its caller holds. */
  final List<Long> callersLocks;

  final @Nullable Object[] arguments;
  final long arrivedNanos;

  /** Null for a delegated call. */
  final @Nullable Shipment shipment;

  /** How far the stripe's stream had come when the call did. */
  final long arrivedThrough;

  int timesSetAside;

  /** The strand that got what the call last lacked, and may be holding it. */
  @Nullable Strand fetcher;

  ServedCall(
      long caller,
      long number,
      List<Long> callersLocks,
      @Nullable Object[] arguments,
      @Nullable Shipment shipment,
      long arrivedNanos,
      long arrivedThrough) {
    this.caller = caller;
    this.number = number;
    this.callersLocks = callersLocks;
    this.arguments = arguments;
    this.shipment = shipment;
    this.arrivedNanos = arrivedNanos;
    this.arrivedThrough = arrivedThrough;
  }
}
