package io.oneheap.server;

import io.oneheap.replication.base.ReplicaStatus;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.function.LongSupplier;

/** Measures what {@link Vitals} shows. Batches are timed by the pass, so each costs nothing. */
final class Meters {
  long leaseExpiries;
  long unfinishedSections;

  private final LongSupplier clock;
  private final Durations saves = new Durations();
  private final Durations lockWaits = new Durations();
  private final Contention contention;

  /** For each pass with unsaved batches: its last stamp, how many it logged, and when. */
  private final LongArrayFIFOQueue passes = new LongArrayFIFOQueue(3 * 256);

  private long timedStamp;
  private long activations;

  Meters(LongSupplier clock) {
    this.clock = clock;
    this.contention = new Contention(clock.getAsLong());
  }

  long nowNanos() {
    return clock.getAsLong();
  }

  void activated(long lastStamp) {
    activations++;
    passes.clear();
    timedStamp = lastStamp;
  }

  void loggedThrough(long stamp) {
    if (stamp > timedStamp) {
      passes.enqueue(stamp);
      passes.enqueue(stamp - timedStamp);
      passes.enqueue(nowNanos());
      timedStamp = stamp;
    }
  }

  void savedThrough(long stamp) {
    while (!passes.isEmpty() && passes.firstLong() <= stamp) {
      passes.dequeueLong();
      long batches = passes.dequeueLong();
      saves.add(nowNanos() - passes.dequeueLong(), batches);
    }
  }

  void grantedAfterWait(long lock, long queuedNanos) {
    long waitNanos = nowNanos() - queuedNanos;
    lockWaits.add(waitNanos, 1);
    contention.add(lock, waitNanos);
  }

  void tick(long nowNanos) {
    contention.tick(nowNanos);
  }

  Vitals vitals(ServerStatus status, ReplicaStatus log, long unsavedBytes) {
    return new Vitals(
        status,
        log.mirrorsInStep(),
        log.freeDiskBytes(),
        log.catchUpDoneBytes(),
        log.catchUpTotalBytes(),
        unsavedBytes,
        activations,
        leaseExpiries,
        unfinishedSections,
        saves,
        lockWaits,
        contention.hottest());
  }
}
