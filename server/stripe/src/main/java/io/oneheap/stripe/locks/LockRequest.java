package io.oneheap.stripe.locks;

import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Want;
import io.oneheap.stripe.member.NodeStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** Whether a thread of the node is trying to read, and may pass the queue. */
  boolean passes;

  LockRequest(NodeLocks node, Kind kind, Mode mode, List<Want> wants) {
    this.node = node;
    this.kind = kind;
    this.mode = mode;
    this.wants = wants;
  }

  /** Moves a node's request for the write lock ahead of another such. Returns whether it has. */
  static boolean putFirst(@Nullable ArrayDeque<LockRequest> queue, NodeStream stream) {
    if (queue != null && queue.getFirst().awaitsWrite()) {
      for (LockRequest request : queue) {
        if (request.awaitsWrite() && request.node.member.stream() == stream) {
          queue.getFirst().recallsSent = false; // It will have another node to recall.
          queue.remove(request);
          queue.addFirst(request);
          return true;
        }
      }
    }
    return false;
  }

  static @Nullable NodeStream firstWriter(@Nullable ArrayDeque<LockRequest> queue) {
    for (LockRequest request : queue == null ? List.<LockRequest>of() : queue) {
      if (request.awaitsWrite()) {
        return request.node.member.stream();
      }
    }
    return null;
  }

  private boolean awaitsWrite() {
    return mode == Mode.WRITE && kind == Kind.WANTED;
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
