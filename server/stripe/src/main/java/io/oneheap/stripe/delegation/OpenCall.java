package io.oneheap.stripe.delegation;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Origin;
import io.oneheap.protocol.Shipment;
import io.oneheap.protocol.Want;
import io.oneheap.stripe.member.MemberNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call that awaits its answer. It is the front's. */
final class OpenCall {
  enum State {
    /** Its new objects are not yet saved. */
    CREATING,
    /** It waits in its {@link CallLine}. No other node has seen it. */
    QUEUED,
    /** A node has been asked to run it. */
    PASSED,
    /** Its caller has had its answer, ahead of the saved one. */
    TOLD,
    /** It is being declined for its age, and its caller is to take the lock. */
    TOO_SLOW,
    CLOSED
  }

  final MemberNode caller;
  final long number;
  final CallLine line;
  final Origin origin;

  /** Null for a delegated call. */
  final @Nullable Shipment shipment;

  final Input parcel;

  State state = State.CREATING;

  /** Whether its caller has asked for it back, so that its holder is not to blame for that. */
  boolean isWantedBack;

  /** When it came into that state. */
  long sinceNanos;

  // Where it was passed, and as which of that node's calls.
  CallLine.@Nullable Holder holder;
  long place;

  OpenCall(
      MemberNode caller,
      long number,
      CallLine line,
      Origin origin,
      @Nullable Shipment shipment,
      Input parcel) {
    this.caller = caller;
    this.number = number;
    this.line = line;
    this.origin = origin;
    this.shipment = shipment;
    this.parcel = parcel;
  }

  /** Returns what it may change, which its caller will read next. */
  List<Want> needs() {
    return shipment == null ? List.of() : shipment.needs();
  }
}
