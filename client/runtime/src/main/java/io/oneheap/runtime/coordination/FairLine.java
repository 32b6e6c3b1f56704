package io.oneheap.runtime.coordination;

import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.threads.Node;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.monitors.HeapLock;
import io.oneheap.runtime.sharing.Shared;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Puts the threads of all nodes that wait for a fair lock in one order. Each holds a lock of its
 * own as its place, and waits for the place before it. So only the first asks for the fair lock,
 * and a dead node's places are free.
 */
final class FairLine {
  /** The slot of the lock's object that has the number of the last place. */
  private static final int LAST = 2;

  private FairLine() {}

  static <E extends Exception> boolean acquire(
      HeapLock lock, Mode mode, HeapLock.Attempt<E> attempt) throws E {
    if (lock.holds(Mode.READ) + lock.holds(Mode.WRITE) > 0
        || HeapLock.unlessUsed().equals(attempt)) {
      return lock.acquire(mode, attempt);
    }
    Node node = Shared.node();
    Strand strand = node.newStrand();
    long number = ThreadLocalRandom.current().nextLong();
    Handle place = node.handle(Ids.named(number));
    node.acquire(strand, place, Mode.WRITE);
    try {
      if (join(node, lock.handle(), number) instanceof Long before) {
        Handle ahead = node.handle(Ids.named(before));
        if (!attempt.take(node, strand, ahead, Mode.WRITE)) {
          return false;
        }
        node.releaseUnchanged(strand, ahead);
      }
      return lock.acquire(mode, attempt);
    } finally {
      node.release(strand, place);
    }
  }

  private static Object join(Node node, Handle lock, long number) {
    Strand strand = node.newStrand();
    Handle end = node.handle(Ids.waits(lock.id()));
    node.acquire(strand, end, Mode.WRITE);
    try {
      Object before = node.read(strand, lock).get(LAST);
      node.set(strand, lock, LAST, number);
      return before == null ? "none" : before;
    } finally {
      node.release(strand, end);
    }
  }
}
