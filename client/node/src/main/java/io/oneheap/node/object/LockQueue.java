package io.oneheap.node.object;

import io.oneheap.protocol.Mode;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Lock} that finds the threads which wait for it. It needs the mutex. */
public abstract class LockQueue extends LockWord {
  public final Handle handle;
  final LockTables tables;
  boolean hasQueue;
  public @Nullable Reservation reservation;

  LockQueue(Handle handle, LockTables tables) {
    this.handle = handle;
    this.tables = tables;
  }

  public @Nullable Waiter next() {
    return hasQueue ? queue().peek() : null;
  }

  public Iterable<Waiter> waiters() {
    return hasQueue ? queue() : List.of();
  }

  ArrayDeque<Waiter> queue() {
    return tables.queues.get(handle.id());
  }

  public boolean isAwaitedForWriting() {
    return hasQueue && queue().stream().anyMatch(queued -> queued.queuedFor == Mode.WRITE);
  }

  public boolean isAwaitedBy(Waiter waiter, Mode mode) {
    return waiter.queuedFor == mode && Objects.equals(waiter.awaited, handle);
  }

  public boolean isReservedFor(Waiter waiter) {
    return reservation != null && reservation.owner() == waiter;
  }

  /** Returns whether a strand is queued here, where printers may be in its way. */
  public boolean isBarredTo(Waiter waiter) {
    return waiter.queuedFor != Mode.NONE && hasQueue && tables.firstPrinterOf(handle) != null;
  }

  /** Lets a queued strand pass the printers, and the threads that wait for them. */
  public void putAheadOfPrinters(Waiter waiter) {
    if (queue().remove(waiter)) {
      queue().addFirst(waiter);
      waiter.blocksPrinters = true;
    }
  }

  boolean isAmongFirst(int count, Waiter waiter) {
    int left = count;
    for (Waiter queued : waiters()) {
      if (left-- == 0 || queued == waiter) {
        return left >= 0;
      }
    }
    return false;
  }
}
