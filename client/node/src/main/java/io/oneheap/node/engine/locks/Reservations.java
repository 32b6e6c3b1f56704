package io.oneheap.node.engine.locks;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Lock;
import io.oneheap.node.object.Reservation;
import io.oneheap.node.object.Ticks;
import io.oneheap.node.object.Waiter;
import io.oneheap.protocol.Mode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The locks that are kept for threads which will write under them soon. Unlike a hold, a
 * reservation ends by itself, so it adds no deadlock. No write rests on it.
 *
 * <p>One that bars readers gives way to any writer, so that blocks do not queue for each other.
 */
public final class Reservations {
  /** The thread for which it bars readers may be waiting for one of those. */
  private static final int MAX_QUEUED_TICKS = (int) (100_000_000 / Ticks.NANOS);

  /** For each reserved lock, how long its owner has been queued. */
  private final Map<Lock, Integer> reserved = new LinkedHashMap<>();

  private final Grants grants;
  private long ticks;

  Reservations(Grants grants) {
    this.grants = grants;
  }

  /** Reserves a lock that has a writer just now. */
  public void begin(Lock lock, Waiter owner, Mode barred, long nanos) {
    if (!lock.isHeld()) {
      throw new IllegalStateException("Only a writer may reserve " + lock.handle);
    } else if (barred == Mode.WRITE || !lock.isAwaitedForWriting()) {
      lock.closeLane();
      lock.reservation = new Reservation(owner, barred, ticks + nanos / Ticks.NANOS + 1);
      reserved.put(lock, 0);
    }
  }

  /** Precedes a thread's try at a reserved lock. The caller advances that. */
  void arriving(Lock lock, Waiter waiter, Mode mode) {
    if (mode == Mode.WRITE
        && !lock.isReservedFor(waiter)
        && requireNonNull(lock.reservation).barred() == Mode.READ) {
      remove(lock);
    }
  }

  /** Ends all of one thread's. */
  public void end(Waiter owner) {
    reserved.keySet().stream()
        .filter(lock -> lock.isReservedFor(owner))
        .toList()
        .forEach(this::end);
  }

  void tick() {
    ticks++;
    for (Lock lock : List.copyOf(reserved.keySet())) {
      Reservation its = requireNonNull(lock.reservation);
      boolean isQueued = its.barred() == Mode.READ && its.owner().queuedFor != Mode.NONE;
      int queuedTicks = isQueued ? reserved.getOrDefault(lock, 0) + 1 : 0;
      reserved.put(lock, queuedTicks);
      if (ticks >= its.endTick() || queuedTicks > MAX_QUEUED_TICKS) {
        end(lock);
      }
    }
  }

  private void end(Lock lock) {
    remove(lock);
    grants.advance(lock);
  }

  private void remove(Lock lock) {
    reserved.remove(lock);
    lock.reservation = null;
  }
}
