package io.oneheap.node.engine.locks;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Lock;
import io.oneheap.node.object.Ticks;
import io.oneheap.node.object.Waiter;
import java.util.LinkedHashSet;
import java.util.Set;

/** Asks whether a thread on another node is using a lock that this node has requested. */
public final class Probes {
  /** A timed try waits this much longer for a lock that is neither used nor granted. */
  private static final long UNANSWERED_TICKS = 10_000_000_000L / Ticks.NANOS;

  private final Memberships memberships;
  private final Set<Waiter> trying = new LinkedHashSet<>();
  private final Set<Lock> askedInTick = new LinkedHashSet<>();
  private int lastNumber;

  Probes(Memberships memberships) {
    this.memberships = memberships;
  }

  /** Asks for a thread that only tries the lock. */
  void ask(Lock lock, Waiter waiter) {
    waiter.probeNumber = send(lock);
    waiter.probeTicks = 0; // Each new active may wait a lease before it grants anything.
    trying.add(waiter);
  }

  /** Finds out whether a queued thread is behind a holder, and not behind an absent stripe. */
  public void lookForHolder(Waiter waiter) {
    Lock lock = waiter.awaited == null ? null : waiter.awaited.lock;
    if (lock != null && lock.isHeld()) {
      waiter.holderSeenNanos = memberships.nowNanos();
    } else if (lock != null && askedInTick.add(lock)) {
      send(lock);
    }
  }

  /** The lock's node may be waiting for a stripe that only it cannot reach. */
  public void tick() {
    askedInTick.clear();
    trying.removeIf(waiter -> !waiter.probes);
    if (!trying.isEmpty() && memberships.areServing(memberships.everyStripe())) {
      for (Waiter waiter : trying) {
        if (++waiter.probeTicks >= UNANSWERED_TICKS) {
          waiter.wake();
        }
      }
    }
  }

  public static boolean isUnanswered(Waiter waiter) {
    return waiter.probeTicks >= UNANSWERED_TICKS;
  }

  private int send(Lock lock) {
    lastNumber = lastNumber % Integer.MAX_VALUE + 1;
    memberships.get(lock.stripe).link.send(stripe -> stripe.probe(lock.handle.id(), lastNumber));
    return lastNumber;
  }
}
