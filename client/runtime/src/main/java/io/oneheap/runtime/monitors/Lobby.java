package io.oneheap.runtime.monitors;

import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.sharing.Shared;

/**
 * One thread's stay among those that have a number in a {@link FairLine}, but have yet to list it.
 * They share a read lock. So whoever has passed through the write lock finds all of them listed.
 */
final class Lobby {
  private final Handle lock;
  private final Strand guest = Shared.node().newStrand();
  private boolean hasEmptied;

  Lobby(Handle lock) {
    this.lock = lock;
  }

  /** A call whose time runs out here stays outside, and may still find what it wants free. */
  <E extends Exception> void enter(HeapLock.Attempt<E> attempt) throws E {
    Apart.<Boolean, E>run(guest, strand -> attempt.take(Shared.node(), strand, lock, Mode.READ));
  }

  /** Leaves, and waits until the others have. Returns false if the attempt or the call gives up. */
  <E extends Exception> boolean awaitOthers(HeapLock.Attempt<E> attempt) throws E {
    leave();
    hasEmptied = hasEmptied || Apart.pass(lock, Mode.WRITE, attempt);
    return hasEmptied;
  }

  void leave() {
    Apart.leave(guest, lock);
  }
}
