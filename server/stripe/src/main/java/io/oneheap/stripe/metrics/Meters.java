package io.oneheap.stripe.metrics;

import io.oneheap.protocol.operator.Durations;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.protocol.operator.Vitals;
import io.oneheap.replication.base.ReplicaStatus;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.function.LongSupplier;

/** Measures what {@link Vitals} shows. Batches are timed by the pass, so each costs nothing. */
public final class Meters {
  public long leaseExpiries;
  public long unfinishedSections;
  public long partsPrepared;
  public long partsAborted;
  public long partsResolved;

  private final LongSupplier clock;
  private final Durations saves = new Durations();
  private final Durations lockWaits = new Durations();
  private final Contention contention;

  /** For each pass with unsaved batches: its last stamp, how many it logged, and when. */
  private final LongArrayFIFOQueue passes = new LongArrayFIFOQueue(3 * 256);

  private long timedBatches;
  private long activations;

  public Meters(LongSupplier clock) {
    this.clock = clock;
    this.contention = new Contention(clock.getAsLong());
  }

  public long nowNanos() {
    return clock.getAsLong();
  }

  public void activated() {
    activations++;
    passes.clear();
    timedBatches = 0;
  }

  /** Notes the last stamp that was logged, and how many batches this view has logged. */
  public void loggedThrough(long stamp, long batches) {
    if (batches > timedBatches) {
      passes.enqueue(stamp);
      passes.enqueue(batches - timedBatches);
      passes.enqueue(nowNanos());
      timedBatches = batches;
    }
  }

  public void savedThrough(long stamp) {
    while (!passes.isEmpty() && passes.firstLong() <= stamp) {
      passes.dequeueLong();
      long batches = passes.dequeueLong();
      saves.add(nowNanos() - passes.dequeueLong(), batches);
    }
  }

  public void grantedAfterWait(long lock, long queuedNanos) {
    long waitNanos = nowNanos() - queuedNanos;
    lockWaits.add(waitNanos, 1);
    contention.add(lock, waitNanos);
  }

  public void tick() {
    contention.tick(nowNanos());
  }

  public Vitals vitals(
      ServerStatus status,
      ReplicaStatus log,
      long unsavedBytes,
      long undecidedParts,
      long commitsKept,
      long objectsPercent) {
    return new Vitals(
        status,
        log.mirrorsInStep(),
        log.mirrorsApart(),
        log.freeDiskBytes(),
        log.catchUpDoneBytes(),
        log.catchUpTotalBytes(),
        unsavedBytes,
        activations,
        leaseExpiries,
        unfinishedSections,
        new Vitals.Parts(partsPrepared, partsAborted, partsResolved, undecidedParts, commitsKept),
        saves,
        lockWaits,
        contention.hottest(),
        objectsPercent);
  }
}
