package io.oneheap.runtime.monitors;

import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.sharing.Shared;
import java.util.UUID;

/**
 * The permits that this node holds under one lease. It keeps a lock of its own for as long as that
 * lasts, so whoever finds the lock free knows that they have ended. Thread-safe.
 */
final class PermitAccount {
  final Handle lock;

  private final Node node = Shared.node();
  private final Strand holder = node.newStrand();

  private int held;
  private boolean hasEnded;

  /** The lock lies with the ledger, so one lease covers both. */
  PermitAccount(Handle ledger, String name) {
    long random = UUID.randomUUID().getLeastSignificantBits();
    lock = node.handle(Ids.named(Ids.of(random, Ids.partition(ledger.id()))));
    lock.attach("permits " + name);
  }

  /** Takes the lock for a thread that will {@link #close} it. A timed call may give up. */
  boolean open(Thread keeper) {
    Apart.run(
        holder,
        strand -> {
          node.acquire(strand, lock, Mode.WRITE);
          return true;
        });
    holder.locks().leaveTo(keeper);
    return holder.holds(lock);
  }

  /** Tells whether the node has heard that the lease is over. */
  synchronized boolean hasEnded() {
    if (!hasEnded) {
      try {
        node.fencingToken(holder, lock);
      } catch (HeapException lost) {
        hasEnded = true;
      }
    }
    return hasEnded;
  }

  /** Tidies an account that {@link #hasEnded}. */
  void close() {
    Apart.leave(holder, lock);
  }

  synchronized int held() {
    return held;
  }

  synchronized void add(int permits) {
    held += permits;
  }

  /** Removes up to so many permits, and returns how many. */
  synchronized int remove(int most) {
    int removed = Math.min(most, held);
    held -= removed;
    return removed;
  }
}
