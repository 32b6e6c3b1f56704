package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Load.random;
import static promises.load.Load.sleep;
import static promises.load.Load.steadyLoop;
import static promises.load.Writes.result;

import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Sales that can speculate, alone and inside a booking's lock, beside threads that really hold the
 * map's lock. Even maps have monitors, and odd ones explicit locks. Two are born every 10 s, so
 * that a node which has given up speculating soon tries again. For the same reason, holders are
 * rare.
 */
final class Seats {
  static final int LOCKS = 8;
  private static final int BOOKINGS_IN_10_S = 40;

  // A rush takes one tick for each seat. Its ticks are counted from the birth of every second pair.
  private static final int TICK_MILLIS = 20, TICKS_IN_20_S = 1000, FIRST_TICK = 150;

  static void start() {
    for (int i = 0; i < 2; i++) {
      steadyLoop("seat" + i, 25, () -> any(current()));
      Load.loop("seat-rush" + i, 0, Seats::rush);
    }
    steadyLoop(
        "seat-holder",
        250,
        () -> {
          if (random(40) == 0) {
            hold(current());
          }
        });
  }

  private static int current() {
    return Bookings.newest() / BOOKINGS_IN_10_S * 2 + random(2);
  }

  private static Map<Integer, SeatMap> all() {
    return World.thing("seats");
  }

  private static SeatMap map(int index) {
    SeatMap found = all().get(index);
    return found != null ? found : all().computeIfAbsent(index, SeatMap::new);
  }

  private static ReentrantLock lock(int index) {
    return index % 2 == 0 ? null : World.thing("seat-lock" + index / 2 % LOCKS);
  }

  private static int seat() {
    return random(SeatMap.SEATS);
  }

  private static void any(int index) {
    int dice = random(100);
    if (dice < 55) {
      alone(index, seat());
    } else if (dice < 98) {
      inBooking(index, seat(), Bookings.find(Bookings.pick()));
    } else {
      Booking booking = Bookings.find(Bookings.pick());
      SeatMap map = map(index);
      long start = now();
      String cut = map.survey(booking);
      log("cut", "call", start, now(), cut);
    }
  }

  /** All nodes want the same seat at once, so that speculation fails and sales are shipped. */
  private static void rush() throws InterruptedException {
    long born = World.<Long>thing("born");
    Thread.sleep(TICK_MILLIS - (now() - born) / 1000 % TICK_MILLIS);
    int tick = (int) ((now() - born) / 1000 / TICK_MILLIS);
    int round = tick / TICKS_IN_20_S, seat = tick % TICKS_IN_20_S - FIRST_TICK;
    int index = 4 * round + round % 2;
    if (seat < 0 || seat >= SeatMap.SEATS) {
      return;
    }
    if (random(3) == 0) {
      inBooking(index, seat, Bookings.find(Bookings.pick()));
    } else {
      alone(index, seat);
    }
  }

  private static void alone(int index, int seat) {
    String key = SeatMap.key(index, seat);
    SeatMap map = map(index);
    long id = begin("sale", key);
    ok(id, result(key, SeatMap.sellUnder(lock(index), map, seat, id, null)[0]));
  }

  /** The booking is written before the sale or inside it, and sometimes again afterwards. */
  private static void inBooking(int index, int seat, Booking booking) {
    String key = SeatMap.key(index, seat), session = Booking.key(booking.index);
    SeatMap map = map(index);
    long id = begin("sale", session + "," + key);
    boolean inside = random(2) == 0, again = random(3) == 0;
    long[] later = {0};
    long count =
        Bookings.writing(
            booking,
            () -> {
              long before = inside ? 0 : booking.append(id);
              long[] counts =
                  SeatMap.sellUnder(lock(index), map, seat, id, inside ? booking : null);
              ok(id, result(session, inside ? counts[1] : before) + " " + result(key, counts[0]));
              if (!again) {
                return 0L;
              }
              later[0] = begin("write", session, id);
              return booking.append(later[0]);
            });
    if (again) {
      ok(later[0], result(session, count));
    }
  }

  /**
   * Looks as it enters, and stays a while. The look is recorded as if it had begun at the end of
   * the stay, so it is stale if any sale was saved beside this holder.
   */
  private static void hold(int index) {
    record Stay(Cell.Look[] looks, long left, long count) {}
    SeatMap map = map(index);
    int seat = seat();
    String key = SeatMap.key(index, seat);
    long id = random(2) == 0 ? begin("write", key) : 0;
    Supplier<Stay> body =
        () -> {
          Cell.Look[] looks = map.look();
          sleep(random(8) == 0 ? 300 : 40);
          long left = now();
          map.look(); // It throws if the lock was lost before that time.
          return new Stay(looks, left, id == 0 ? 0 : map.sell(seat, id));
        };
    Stay stay =
        index % 2 == 0
            ? Section.around(() -> underMonitor(map, body))
            : Reads.under(lock(index), body);
    if (id != 0) {
      ok(id, result(key, stay.count));
    }
    for (int each = 0; each < SeatMap.SEATS; each++) {
      Reads.record("held", SeatMap.key(index, each), stay.looks[each], stay.left, 0, 0);
    }
  }

  private static <T> T underMonitor(SeatMap map, Supplier<T> body) {
    synchronized (map) {
      return body.get();
    }
  }

  /** Needs no lock, since nothing writes any more. */
  static void audit() {
    for (SeatMap map : all().values()) {
      Cell.Look[] looks = map.look();
      for (int seat = 0; seat < SeatMap.SEATS; seat++) {
        List<Long> ids = map.ledger(seat);
        boolean coherent = looks[seat].coherent() && ids.size() == looks[seat].count();
        log("ledger", SeatMap.key(map.index, seat), coherent, 0, Audit.words(ids));
      }
    }
  }
}
