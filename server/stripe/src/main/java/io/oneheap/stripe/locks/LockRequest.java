package io.oneheap.stripe.locks;

import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Want;
import java.util.List;
import java.util.stream.Stream;

/** A node's place in a lock's queue. */
final class LockRequest {
  /** Why the node is queued. A thread waits only for the first kind. */
  enum Kind {
    WANTED,
    LENDER,
    GUESS
  }

  final NodeLocks node;
  Kind kind;
  Mode mode;

  /** The copies to send with the grant. */
  List<Want> wants;

  boolean recallsSent;
  long queuedNanos;

  /** Whether it was queued only until its node is listed for the lock. */
  boolean foundFree;

  /** The number of the node's unanswered probe, or 0. */
  int probe;

  LockRequest(NodeLocks node, Kind kind, Mode mode, List<Want> wants) {
    this.node = node;
    this.kind = kind;
    this.mode = mode;
    this.wants = wants;
  }

  /** Merges a further request from the same node into this one. */
  void raise(Mode wanted, List<Want> more) {
    if (!mode.covers(wanted)) {
      mode = wanted;
      recallsSent = false;
    }
    if (wants.size() + more.size() > 2 * Limits.IDS_PER_MESSAGE) {
      throw new MalformedException("it wants too many objects with one grant");
    }
    wants = Stream.concat(wants.stream(), more.stream()).toList();
  }
}
