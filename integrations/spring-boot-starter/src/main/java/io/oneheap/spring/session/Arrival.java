package io.oneheap.spring.session;

import io.oneheap.spring.stored.StoredSession;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A request's first look at a session, which must have been live when that request came. */
record Arrival(Store store, Visit visit, StoredSession stored) {
  boolean findsLive(String id, BooleanSupplier surelyListed) {
    boolean wasKept = visit.keeps(stored);
    if (locked(() -> surelyListed.getAsBoolean() && !wasDue())) {
      return true;
    }
    if (!wasKept) {
      letStalledRequestsPass();
    }
    return locked(() -> store.isLive(stored, id, visit.arrivedNanos()));
  }

  private boolean wasDue() {
    return store.wasDue(stored, visit.arrivedNanos());
  }

  private boolean locked(Supplier<Boolean> test) {
    return visit
        .outage()
        .unlessStalled(() -> visit.hold(stored) ? test.get() : store.locks().under(stored, test));
  }

  /** If this one has come too late, one that came in time may still be on its way to the lock. */
  private void letStalledRequestsPass() {
    if (locked(() -> !stored.hasEnded() && wasDue())) {
      store.stalls().noteWaitSince(visit.arrivedNanos());
      if (store.stalls().isInGrace()) {
        if (visit.isDispatching()) {
          visit.releaseNewest();
        }
        store.stalls().awaitEndOfGrace();
      }
    }
  }
}
