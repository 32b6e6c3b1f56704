package io.oneheap.bench.workload;

import com.larkspur.Page;
import com.larkspur.Seat;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.ObjIntConsumer;

/**
 * The booking job as one product does it. The calls mean what they do in {@link
 * com.larkspur.BookingService}, return once two servers have the change, and throw {@link
 * NoSuchElementException} for what does not exist. Thread-safe.
 */
public interface BookingDesk {
  /** How many trains the booking job has. */
  int TRAINS = 2000;

  /** A seat map as the audit reads it. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared or kept.
  record Seats(long revision, int freeCount, int[] holders) {}

  /** Opens the session that the seed gives for this id. */
  void create(int id, long seed);

  /** Shows that session as it was then. */
  void showAsCreated(int id, long seed, Page page);

  void schedule(int train);

  void view(int id, Page page);

  void advance(int id, int step, Page page);

  Optional<Seat> takeSeat(int id, int step, Seat preferred, Page page);

  void freeSeat(int id, int step, Seat seat, Page page);

  Seats seats(int train);

  /** Only for a product that runs the workload {@code day}. */
  default DayDesk day() {
    throw new UnsupportedOperationException("This product does not run day");
  }

  /** Returns false if each node has only what it has created itself. */
  default boolean isShared() {
    return true;
  }

  /** Frees the seats that a crash left in no cart, if that can happen, and returns how many. */
  default int freeStrandedSeats(int train) {
    return 0;
  }

  /** Returns what waits for a payment under a session's lock, if customers pay here. */
  default Optional<ObjIntConsumer<Page>> payment() {
    return Optional.empty();
  }
}
