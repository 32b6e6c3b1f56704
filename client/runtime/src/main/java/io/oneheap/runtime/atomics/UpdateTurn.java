package io.oneheap.runtime.atomics;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.sharing.Shared;
import java.util.concurrent.TimeUnit;

/**
 * A thread's turn among those that apply a function to one atomic, so that they do not undo each
 * other's attempts. Nothing depends on it but speed: a function may wait for a thread that wants
 * the turn, so one that has waited long enough goes on without.
 */
final class UpdateTurn {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Node node = Shared.node();
  private final Strand strand = node.strand();
  private final Handle lock;
  private boolean held;

  UpdateTurn(Handle atomic, Handle guard) {
    // A wait set is guarded by its monitor, which leaves its own lock free for this.
    lock = node.handle(Ids.waits(atomic.id()));
    try {
      // An executor has the guard throughout, so nothing can undo its attempt.
      held = !strand.holds(guard) && node.acquire(strand, lock, Mode.WRITE, PATIENCE_NANOS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Lets the next thread start while this one's write is saved. The caller holds the guard. */
  void passOn() {
    if (held) {
      held = false;
      node.releaseUnchanged(strand, lock);
    }
  }

  /** The turn is a write lock, so a function that threw may have written under it. */
  void end() {
    if (held) {
      node.release(strand, lock);
    }
  }
}
