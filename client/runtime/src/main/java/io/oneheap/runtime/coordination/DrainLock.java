package io.oneheap.runtime.coordination;

import static io.oneheap.protocol.BucketLayout.ENTRY_SLOTS;
import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.protocol.BucketLayout.OWNER;
import static io.oneheap.protocol.BucketLayout.VALUE;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.shipping.Traps;

/**
 * A shared {@code LinkedBlockingQueue}'s second lock. A drain holds it in place of the queue's own
 * while its target runs. As in the JDK, puts then go on, and all else waits.
 *
 * <p>The drained elements keep their room in the queue until the drain ends. Meanwhile the lock's
 * bucket counts them, and any batch that the target publishes has that count. So if the drain's
 * node dies, the next thread removes just those that the target has saved.
 */
final class DrainLock {
  private static final int IN_USE = -1;

  private final Node node = Shared.node();
  private final QueueEnds<?> queue;
  private final Handle gauge;
  private final Handle lock;

  DrainLock(QueueEnds<?> queue, Handle gauge) {
    this.queue = queue;
    this.gauge = gauge;
    lock = node.handle(Ids.waits(gauge.id()));
  }

  /**
   * Tells whether a call must not pass a drain. An atomic body's put must not, since the body would
   * keep the queue's lock, which the drain needs in order to end.
   */
  boolean concerns(Mode mode, boolean onlyAdds) {
    Strand strand = node.strand();
    if (strand.holds(gauge) || strand.isInSnapshot()) {
      return false;
    } else if (!strand.holds(lock)) {
      return mode == Mode.READ ? !strand.readView().isFixed() : !onlyAdds || strand.isAtomic();
    } else if (mode == Mode.WRITE && !onlyAdds) {
      throw new IllegalStateException(
          "The target of a drainTo cannot remove from that queue. Drain into a plain list.");
    }
    return false;
  }

  /** Under the queue's lock, a true stays true. */
  boolean isIdle() {
    return leftOver() == 0;
  }

  /** Returns how many elements a drain has left behind, or {@link #IN_USE}. */
  private int leftOver() {
    Strand strand = node.strand();
    if (!node.acquireUnlessUsed(strand, lock, Mode.READ)) {
      return IN_USE;
    }
    try {
      return drained();
    } finally {
      node.releaseUnchanged(strand, lock);
    }
  }

  private int drained() {
    return Shared.read(lock).get(VALUE) instanceof Integer count ? count : 0;
  }

  /** The caller must not hold the queue's lock. */
  void awaitEnd() {
    Traps.trap("waits for a drain");
    node.acquire(node.strand(), lock, Mode.READ);
    node.releaseUnchanged(node.strand(), lock);
    endIfAbandoned();
  }

  /** Ends a drain that has failed midway. It publishes nothing of the caller's. */
  boolean endIfAbandoned() {
    if (leftOver() <= 0) {
      return false;
    }
    Traps.trap("ends a failed drain");
    Strand strand = node.newStrand();
    Strand callers = node.swapStrand(strand);
    try {
      return Unwinding.locked(node, strand, lock, Mode.WRITE, this::removeDrained);
    } finally {
      node.swapStrand(callers);
    }
  }

  /** Begins a drain. The caller holds the queue's write lock, and has found this one idle. */
  void take() {
    node.acquire(node.strand(), lock, Mode.WRITE);
  }

  /** Notes that so many elements, from the head, are the target's. */
  void count(int drained) {
    Strand strand = node.strand();
    if (Shared.read(lock).length() == 0) {
      node.set(strand, lock, OWNER, gauge);
      node.set(strand, lock, KEY, 0);
    }
    node.set(strand, lock, VALUE, drained);
  }

  /** Takes those out of the queue, in one batch with their count. */
  boolean removeDrained() {
    if (Shared.read(lock).length() > 0) {
      int drained = drained();
      queue.change(() -> true, () -> removeFirst(drained), true);
    }
    return true;
  }

  private boolean removeFirst(int count) {
    node.splice(node.strand(), lock, 0, ENTRY_SLOTS, 0);
    for (int i = 0; i < count; i++) {
      queue.elements.remove();
    }
    return true;
  }

  /** Follows {@link #take}, also if that has failed. */
  void release() {
    if (node.strand().holds(lock)) {
      node.releaseSpent(node.strand(), lock);
    }
  }
}
