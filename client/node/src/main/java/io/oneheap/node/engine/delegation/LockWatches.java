package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.engine.locks.Locks;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.Stalls;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import java.util.HashMap;
import java.util.Map;

/**
 * The threads whose calls keep coming back in an outage that has lasted for the time limit. Such a
 * thread must throw if the outage keeps its lock, and go on waiting if another thread does. Only in
 * the lock's queue can it tell, so it <i>watches</i> there: it queues, but does not enter.
 *
 * <p>When the outage ends or the lock comes free, it leaves the queue and calls again. If its calls
 * still come back, it is they that need the missing stripe, and it takes the lock.
 */
final class LockWatches {
  /** A lock that works has served a call that was handed back long before this. */
  private static final long STUCK_NANOS = 3_000_000_000L;

  private static final class Watch {
    final Handle lock;

    /** When a call first came back, since the thread began or last watched. */
    long sinceNanos;

    boolean isQueued;
    boolean wasFree;

    Watch(Handle lock, long sinceNanos) {
      this.lock = lock;
      this.sinceNanos = sinceNanos;
    }
  }

  private final Memberships memberships;
  private final SectionChecks checks;
  private final Stalls stalls;
  private final Locks locks;
  private final Map<Strand, Watch> watches = new HashMap<>();

  LockWatches(Memberships memberships, SectionChecks checks, Stalls stalls, Locks locks) {
    this.memberships = memberships;
    this.checks = checks;
    this.stalls = stalls;
    this.locks = locks;
  }

  /** Hears that a call has only waited. Returns false if its thread is to take the lock. */
  boolean handedBack(Strand strand, Handle lock) {
    long now = memberships.nowNanos();
    Watch watch = watches.computeIfAbsent(strand, any -> new Watch(lock, now));
    if (now - watch.sinceNanos < STUCK_NANOS || !isLongOutage()) {
      return true;
    } else if (!watch.wasFree) {
      watch.isQueued = true;
      locks.watch(strand, lock);
    }
    return !watch.wasFree;
  }

  /** Returns false if the strand must go on watching. It throws at the time limit. */
  boolean isOver(Strand strand) {
    Watch watch = watches.isEmpty() ? null : watches.get(strand);
    if (watch == null || !watch.isQueued) {
      return true;
    }
    checks.throwIfFailed(strand);
    watch.wasFree = locks.isFreeFor(strand, watch.lock, Mode.WRITE);
    if (!checks.finish(strand, watch.wasFree || !isLongOutage() || !strand.mayCallElsewhere())) {
      return false;
    }
    watch.isQueued = false;
    watch.sinceNanos = memberships.nowNanos();
    locks.stopWaiting(strand, watch.lock);
    return true;
  }

  /** The strand will not try its call again. */
  void leave(Strand strand) {
    Watch watch = watches.isEmpty() ? null : watches.remove(strand);
    if (watch != null && watch.isQueued) {
      locks.stopWaiting(strand, watch.lock);
    }
  }

  void tick() {
    if (!watches.isEmpty() && !isLongOutage()) {
      watches.forEach(
          (strand, watch) -> {
            if (watch.isQueued) {
              strand.wake();
            }
          });
    }
  }

  private boolean isLongOutage() {
    return stalls.hasLasted(memberships.firstLeaseEndNanos(memberships.everyStripe()));
  }
}
