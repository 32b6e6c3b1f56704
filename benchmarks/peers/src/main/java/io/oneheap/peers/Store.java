package io.oneheap.peers;

import io.oneheap.bench.workload.DayDesk;
import java.util.NoSuchElementException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One product's way to keep {@link SessionBytes} and {@link SeatBytes}. Thread-safe. */
interface Store {
  /** What a request does. */
  enum Action {
    VIEW,
    ADVANCE,
    TAKE,
    FREE
  }

  /**
   * One booking request.
   *
   * @param train with {@code number}, the seat to prefer or to free
   * @param cachedEdition the edition of the details that the caller has, or 0
   */
  record Request(Action action, int id, int step, int train, int number, long cachedEdition) {}

  /**
   * A request's result.
   *
   * @param session the whole session, or just its head if the caller's details are current
   * @param number the seat that was taken or freed, or {@link SeatBytes#NONE}
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared or kept.
  record Reply(byte[] session, int number) {}

  void createSession(int id, byte[] session);

  void createSeatMap(int train, byte[] seatMap);

  Reply serve(Request request);

  void toggleBlocked(int train, int number);

  byte[] seatMap(int train);

  /** As {@link io.oneheap.bench.workload.Desk#day}, if this store has one. */
  default Optional<DayDesk> day() {
    return Optional.empty();
  }

  /** Returns the stored value, or throws as a {@link io.oneheap.bench.workload.Desk} must. */
  static byte[] existing(byte @Nullable [] value, String kind, int key) {
    if (value == null || value.length == 0) {
      throw new NoSuchElementException("There is no " + kind + " " + key);
    }
    return value;
  }
}
