package com.larkspur.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.oneheap.Heap;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** The manual's recipe for a hold that expires, with more seats and a count for the audit. */
public final class HeldSeats {
  public static final int SEATS = 4096;

  /** A customer's claim to one seat. */
  public record Hold(String customer) {}

  private record Expire(HeldSeats train, int seat, Hold hold) implements Runnable {
    @Override
    public void run() {
      train.release(seat, hold);
    }
  }

  private final @Nullable Hold[] holds = new Hold[SEATS];
  private long holdsMade;

  /** Returns null if the seat is taken. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task leaves a later hold alone.
  public @Nullable Hold hold(Heap heap, int seat, String customer, Duration time) {
    ScheduledExecutorService later = heap.executor("holds");
    return heap.<@Nullable Hold>atomically(
        List.of(this),
        () -> {
          if (holds[seat] != null) {
            return null;
          }
          Hold hold = new Hold(customer);
          holds[seat] = hold;
          holdsMade++;
          later.schedule(new Expire(this, seat, hold), time.toMillis(), MILLISECONDS);
          return hold;
        });
  }

  @SuppressWarnings("ReferenceEquality") // The same customer may have held the seat again.
  public synchronized void release(int seat, Hold hold) {
    if (holds[seat] == hold) {
      holds[seat] = null;
    }
  }

  public synchronized long holdsMade() {
    return holdsMade;
  }

  public synchronized long heldSeats() {
    return Arrays.stream(holds).filter(Objects::nonNull).count();
  }
}
