package io.oneheap.runtime.monitors;

import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Patience;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.sharing.Shared;
import org.jspecify.annotations.Nullable;

/** Work on a strand apart from the thread's own, so that it publishes nothing of the program's. */
final class Apart {
  interface Step<T, E extends Exception> {
    T run(Strand strand) throws E;
  }

  private Apart() {}

  /** Returns null if the program's timed call gives up. */
  static <T, E extends Exception> @Nullable T run(Strand strand, Step<T, E> step) throws E {
    Node node = Shared.node();
    Patience patience = node.strand().patience();
    try {
      return patience == null
          ? step.run(strand)
          : TimedCalls.<T, E>run(strand, patience.on(strand), () -> step.run(strand));
    } catch (HeapException e) {
      throw node.fail(node.strand(), e);
    }
  }

  /** Takes a lock and leaves it at once. Returns false if the attempt or the call gives up. */
  static <E extends Exception> boolean pass(Handle lock, Mode mode, HeapLock.Attempt<E> attempt)
      throws E {
    Node node = Shared.node();
    Step<Boolean, E> step =
        strand -> {
          boolean isFree = attempt.take(node, strand, lock, mode);
          if (isFree) {
            node.releaseSpent(strand, lock);
          }
          return isFree;
        };
    return Boolean.TRUE.equals(run(node.newStrand(), step));
  }

  /** Leaves a lock if the strand has it, and waits for no outage to end. */
  static void leave(Strand strand, Handle lock) {
    if (strand.holds(lock)) {
      TimedCalls.unlessStalled(
          strand,
          () -> {
            Shared.node().releaseSpent(strand, lock);
            return true;
          });
    }
  }
}
