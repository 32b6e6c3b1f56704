package io.oneheap.chaos.load;

import io.oneheap.Heap;
import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Kind;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends new parcels through the queue, and keeps those that it takes for some seconds. Nothing but
 * this node holds them meanwhile, so they must outlast collections, failovers and its own expiry.
 */
final class Courier {
  private static final List<Integer> QUEUE = List.of(0);
  private static final int KEPT_PARCELS = 100;
  private static final long WAIT_MILLIS = Kind.QUEUE_LIMIT.toMillis();

  /** A short run never keeps enough parcels, so the oldest is opened at least this often. */
  private static final long OPENING_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Annex annex;
  private final Recorder recorder;
  private final Random random;
  private final ArrayDeque<Parcel> kept = new ArrayDeque<>();
  private long openedAtNanos = System.nanoTime();

  Courier(Heap heap, Recorder recorder, Random random) {
    this.annex = Bank.of(heap).annex;
    this.recorder = recorder;
    this.random = random;
  }

  void work() {
    step();
    if (!kept.isEmpty() && System.nanoTime() - openedAtNanos > OPENING_NANOS) {
      open(kept.remove());
    }
  }

  private void step() {
    if (random.nextBoolean()) {
      take();
    } else {
      Parcel old = kept.size() > KEPT_PARCELS ? kept.remove() : null;
      offer(old != null && random.nextInt(4) == 0 ? old : null);
      if (old != null) {
        open(old);
      }
    }
  }

  private void offer(@Nullable Parcel old) {
    recorder.call(
        Kind.OFFER,
        QUEUE,
        call -> {
          Parcel parcel = new Parcel(call.id, old == null || old.enclosed != null ? null : old);
          call.publishing();
          if (!annex.queue.offer(parcel, WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
            throw new CancellationException();
          }
          call.acknowledged();
        });
  }

  private void take() {
    recorder.call(
        Kind.TAKE,
        QUEUE,
        call -> {
          call.publishing();
          Parcel parcel = annex.queue.poll(WAIT_MILLIS, TimeUnit.MILLISECONDS);
          if (parcel != null) {
            call.acknowledged();
            kept.add(parcel);
          }
          call.saw(0, parcel == null ? Call.NOBODY : parcel.id);
        });
  }

  private void open(Parcel parcel) {
    openedAtNanos = System.nanoTime();
    recorder.call(
        Kind.OPEN, List.of(), call -> call.saw(0, parcel.isIntact() ? parcel.id : Call.NOBODY));
  }
}
