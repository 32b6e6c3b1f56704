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
    /** It has just come. */
    NEW,
    /** It waits for {@link CallRoom}, without its arguments. */
    PARKED,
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
    /** It is being declined because its holder is slow or gone, and its caller is to call again. */
    GIVEN_UP,
    CLOSED;

    /** Returns whether it awaits a save or a node, and so can time out. */
    boolean isUnderWay() {
      return this == CREATING || this == PASSED || this == TOLD || this == TOO_SLOW;
    }
  }

  // Roughly what a call takes of the Java heap, and each entry of its lists.
  private static final int CALL_BYTES = 400;
  private static final int ENTRY_BYTES = 64;

  final MemberNode caller;
  final long number;
  final CallLine line;
  final Origin origin;

  /** Null for a delegated call. */
  final @Nullable Shipment shipment;

  final Input parcel;

  /** The room that it takes, or if it is parked will need. */
  final int bytes;

  State state = State.NEW;

  // Its neighbours among the OpenCalls that are under way.
  @Nullable OpenCall older;
  @Nullable OpenCall newer;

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
      Input parcel,
      int bytes) {
    this.caller = caller;
    this.number = number;
    this.line = line;
    this.origin = origin;
    // These came in a frame, which may be far larger, and must not stay.
    this.shipment = shipment == null ? null : shipment.withOwnDrafts();
    this.parcel = parcel.copy();
    this.bytes = bytes;
  }

  static int bytesOf(Origin origin, @Nullable Shipment shipment, Input parcel) {
    int entries = origin.locks().size() + origin.unsaved().size() + origin.reads().listed().size();
    int carried = parcel.remaining();
    if (shipment != null) {
      entries += shipment.locks().size() + shipment.needs().size();
      entries += shipment.bases().size() + shipment.unseen().size();
      carried += shipment.drafts().remaining();
    }
    return CALL_BYTES + ENTRY_BYTES * entries + carried;
  }

  /** Returns what it may change, which its caller will read next. */
  List<Want> needs() {
    return shipment == null ? List.of() : shipment.needs();
  }
}
