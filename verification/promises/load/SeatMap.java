package promises.load;

import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Many ledgers under one lock. A sale sets its own seat's slots and adds to one counter, so that
 * sales of different seats can all speculate.
 */
final class SeatMap {
  /** A seat has room for over three times the sales that it can expect, and a rush. */
  static final int SEATS = 128, ROOM = 48;

  final int index;
  private final long[] counts = new long[SEATS], sales = new long[SEATS * ROOM];
  private long sold;

  SeatMap(int index) {
    this.index = index;
  }

  static String key(int index, int seat) {
    return "seat" + (index * SEATS + seat);
  }

  long sell(int seat, long id) {
    long before = counts[seat];
    counts[seat] = before + 1;
    sales[seat * ROOM + (int) before] = id;
    sold++;
    return before + 1;
  }

  /** The lock is null if the map's monitor guards it. A booking, if any, is written inside too. */
  static long[] sellUnder(ReentrantLock lock, SeatMap map, int seat, long id, Booking booking) {
    if (lock == null) {
      synchronized (map) {
        return new long[] {map.sell(seat, id), booking == null ? 0 : booking.append(id)};
      }
    }
    lock.lock();
    try {
      return new long[] {map.sell(seat, id), booking == null ? 0 : booking.append(id)};
    } finally {
      lock.unlock();
    }
  }

  /** No seat is coherent unless the counter is the sum of all. */
  Cell.Look[] look() {
    long sum = 0;
    for (int seat = 0; seat < SEATS; seat++) {
      sum += counts[seat];
    }
    Cell.Look[] looks = new Cell.Look[SEATS];
    for (int seat = 0; seat < SEATS; seat++) {
      long n = counts[seat];
      long last = n == 0 ? 0 : sales[seat * ROOM + (int) n - 1];
      looks[seat] = new Cell.Look(n, last, sum == sold && (n == 0 || last != 0));
    }
    return looks;
  }

  /** One call that reads a booking and every seat. */
  String survey(Booking booking) {
    StringJoiner cut = new StringJoiner(",");
    cut.add(booking.look().describe(Booking.key(booking.index)));
    Cell.Look[] looks = look();
    for (int seat = 0; seat < SEATS; seat++) {
      cut.add(looks[seat].describe(key(index, seat)));
    }
    return cut.toString();
  }

  List<Long> ledger(int seat) {
    return Arrays.stream(sales, seat * ROOM, (seat + 1) * ROOM)
        .filter(id -> id != 0)
        .boxed()
        .toList();
  }
}
