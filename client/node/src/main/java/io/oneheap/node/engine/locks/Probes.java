package io.oneheap.node.engine.locks;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Lock;
import io.oneheap.node.object.LockTries;
import io.oneheap.node.object.Ticks;
import io.oneheap.node.object.Waiter;
import io.oneheap.protocol.Release;
import io.oneheap.protocol.message.LockMessages;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Asks whether a thread on another node is using a lock, and answers the same for other nodes. */
public final class Probes {
  /** A timed try waits this much longer for a lock that is neither used nor granted. */
  private static final long UNANSWERED_TICKS = 10_000_000_000L / Ticks.NANOS;

  static final int MAX_KEPT_SECONDS = Integer.MAX_VALUE - LockMessages.FIRST_KEPT_PROBE;

  private final Memberships memberships;
  private final Grants grants;
  private final DeadlockClock deadlocks;
  private final Set<Waiter> trying = new LinkedHashSet<>();
  private final Set<Lock> askedInTick = new LinkedHashSet<>();
  private int lastNumber;

  Probes(Memberships memberships, Grants grants, DeadlockClock deadlocks) {
    this.memberships = memberships;
    this.grants = grants;
    this.deadlocks = deadlocks;
  }

  /** The recall came first. A grant that only waits for a save will answer by its return. */
  public void onProbe(long id, long ticket) {
    Lock lock = grants.find(id);
    int seconds = keptSeconds((int) ticket);
    boolean isOfReader = LockMessages.isReadProbe((int) ticket);
    if (lock != null && isOfReader && !LockTries.isKeptByWriter(lock)) {
      grants.shareWithReaders(lock);
    } else if (lock != null
        && LockTries.isKeptByThreads(lock)
        && (seconds < 0
            || (seconds == 0 ? !deadlocks.isHeldUp() : deadlocks.isKept(lock, seconds)))) {
      lock.foundTaken(memberships.nowMicros());
      grants.linkOf(lock).send(stripe -> stripe.busy(id, ticket));
    }
  }

  public void onBusy(long id, int number) {
    Lock lock = grants.find(id);
    int seconds = keptSeconds(number);
    for (Waiter waiter : lock == null ? List.<Waiter>of() : lock.waiters()) {
      waiter.holderSeenNanos = memberships.nowNanos();
      if (seconds >= 0) {
        deadlocks.onKept(waiter, seconds);
      } else if (answers(number, waiter.probeNumber)) {
        waiter.heardBusy = true;
        waiter.wake();
      }
    }
  }

  /** A writer that is inside answers every try that is as old. Readers answer no passing one. */
  private static boolean answers(int number, int asked) {
    return asked != 0
        && (LockMessages.isReadProbe(number) || !LockMessages.isReadProbe(asked))
        && asked % LockMessages.FIRST_READ_PROBE <= number % LockMessages.FIRST_READ_PROBE;
  }

  /** Asks for a thread that only tries the lock. */
  void ask(Lock lock, Waiter waiter) {
    boolean passes =
        waiter.passesWriters() && memberships.get(lock.stripe).level() >= Release.FOURTH_LEVEL;
    waiter.probeNumber = nextNumber() + (passes ? LockMessages.FIRST_READ_PROBE : 0);
    send(lock, waiter.probeNumber);
    waiter.probeTicks = 0; // Each new active may wait a lease before it grants anything.
    trying.add(waiter);
  }

  /** Finds out whether a queued thread is behind a holder, and not behind an absent stripe. */
  public void lookForHolder(Waiter waiter) {
    Lock lock = waiter.awaited == null ? null : waiter.awaited.lock;
    if (lock != null && lock.isHeld()) {
      waiter.holderSeenNanos = memberships.nowNanos();
    } else if (lock != null && askedInTick.add(lock)) {
      send(lock, nextNumber());
    }
  }

  /** The lock's node may be waiting for a stripe that only it cannot reach. */
  public void tick() {
    askedInTick.clear();
    trying.removeIf(waiter -> !waiter.probes);
    repeatReadProbes();
    if (!trying.isEmpty() && memberships.areServing(memberships.everyStripe())) {
      for (Waiter waiter : trying) {
        if (++waiter.probeTicks >= UNANSWERED_TICKS) {
          waiter.wake();
        }
      }
    }
  }

  /** Nobody remembers such a probe, and a writer may have entered since, or a batch be saved. */
  private void repeatReadProbes() {
    Map<Lock, Integer> latest = new LinkedHashMap<>();
    for (Waiter waiter : trying) {
      Lock lock = waiter.awaited == null ? null : waiter.awaited.lock;
      if (lock != null
          && LockMessages.isReadProbe(waiter.probeNumber)
          && memberships.areServing(1L << lock.stripe)) {
        latest.merge(lock, waiter.probeNumber, Math::max);
      }
    }
    latest.forEach(this::send);
  }

  public static boolean isUnanswered(Waiter waiter) {
    return waiter.probeTicks >= UNANSWERED_TICKS;
  }

  /**
   * Asks whether a thread has kept a lock for this long, unless that would replace a try's probe.
   */
  static void askIfKept(Memberships memberships, Lock lock, int seconds) {
    for (Waiter waiter : lock.waiters()) {
      if (waiter.probes) {
        return;
      }
    }
    int number = LockMessages.FIRST_KEPT_PROBE + seconds;
    memberships.get(lock.stripe).link.send(stripe -> stripe.probe(lock.handle.id(), number));
  }

  /** Returns the seconds that a probe asks about. That is negative for a try's. */
  private static int keptSeconds(int number) {
    return number - LockMessages.FIRST_KEPT_PROBE;
  }

  private void send(Lock lock, int number) {
    memberships.get(lock.stripe).link.send(stripe -> stripe.probe(lock.handle.id(), number));
  }

  private int nextNumber() {
    lastNumber =
        lastNumber % (LockMessages.FIRST_KEPT_PROBE - LockMessages.FIRST_READ_PROBE - 1) + 1;
    return lastNumber;
  }
}
