package io.oneheap.node.engine.locks;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Lock;
import io.oneheap.node.object.Reservation;
import io.oneheap.node.object.Ticks;
import io.oneheap.node.object.Waiter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The locks that are kept for threads which will write under them soon. Unlike a hold, a
 * reservation ends by itself, so it adds no deadlock. No write rests on it.
 */
public final class Reservations {
  private final Set<Lock> reserved = new LinkedHashSet<>();
  private final Grants grants;
  private long ticks;

  Reservations(Grants grants) {
    this.grants = grants;
  }

  /** Reserves a lock that has a writer just now. */
  public void begin(Lock lock, Waiter owner, long nanos) {
    if (!lock.isHeld()) {
      throw new IllegalStateException("Only a writer may reserve " + lock.handle);
    }
    lock.closeLane();
    lock.reservation = new Reservation(owner, ticks + nanos / Ticks.NANOS + 1);
    reserved.add(lock);
  }

  /** Ends all of one thread's. */
  public void end(Waiter owner) {
    reserved.stream().filter(lock -> lock.isReservedFor(owner)).toList().forEach(this::end);
  }

  void tick() {
    ticks++;
    for (Lock lock : List.copyOf(reserved)) {
      if (ticks >= requireNonNull(lock.reservation).endTick()) {
        end(lock);
      }
    }
  }

  private void end(Lock lock) {
    reserved.remove(lock);
    lock.reservation = null;
    grants.advance(lock);
  }
}
