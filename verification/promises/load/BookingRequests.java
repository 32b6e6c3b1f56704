package promises.load;

import static promises.load.Booking.key;
import static promises.load.Booking.stampKey;
import static promises.load.Bookings.find;
import static promises.load.Bookings.reading;
import static promises.load.Bookings.writing;
import static promises.load.Journal.begin;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Load.heap;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.World.cell;
import static promises.load.Writes.result;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import promises.load.Booking.Guard;
import promises.load.Booking.Item;

/**
 * Requests of a booking's own lock, and those that reach its members some other way. None asks for
 * a fencing token, so that they take the path of ordinary code. Locks nest in this order: a desk,
 * bookings by index, a hot cell.
 */
final class BookingRequests {
  /** Bookings that a thread of this node is about to write, for others to lock right behind it. */
  private static final BlockingQueue<Booking> followed = new ArrayBlockingQueue<>(2);

  static void start() {
    for (int i = 0; i < 2; i++) {
      loop("booking" + i, 30, () -> any(find(Bookings.pick())));
      loop(
          "booking-follower" + i,
          0,
          () -> {
            Booking booking = followed.poll(200, TimeUnit.MILLISECONDS);
            if (booking != null) {
              any(booking);
            }
          });
    }
    loop("booking-desk", 150, BookingRequests::atDesk);
    probe();
  }

  private static void any(Booking booking) {
    int dice = random(100);
    if (dice < 35) {
      write(booking);
    } else if (dice < 47) {
      aroundHotSection(booking);
    } else if (dice < 54) {
      move(booking, partner(booking));
    } else if (dice < 76) {
      read(booking);
    } else if (dice < 82) {
      long start = now();
      Cell.Look look = new Cell.Look(-1, booking.passenger.last, true);
      Reads.record("unlocked", key(booking.index), look, start, 0, 0);
    } else {
      survey(booking);
    }
  }

  /** A neighbour with the same home, or with another. */
  private static Booking partner(Booking booking) {
    return find(booking.index ^ (random(2) == 0 ? Keys.WRITERS : 1));
  }

  private static String append(Booking booking, long id) {
    long entered = now(), count = booking.append(id);
    Writes.dawdle();
    return key(booking.index) + ":" + count + ":" + entered + ":" + now() + ":0";
  }

  private static void write(Booking booking) {
    String key = key(booking.index);
    long id = begin("write", key);
    for (int followers = random(5) - 2; followers > 0; followers--) {
      followed.offer(booking);
    }
    boolean plain = Booking.guard(booking.index) == Guard.MONITOR && random(3) == 0;
    ok(
        id,
        plain ? result(key, booking.plainAppend(id)) : writing(booking, () -> append(booking, id)));
  }

  /**
   * The hot section may change the booking on another node. Its caller then reads and writes it.
   */
  private static void aroundHotSection(Booking booking) {
    String key = key(booking.index), hotKey = Keys.pick("hot");
    Cell hot = cell(hotKey);
    long id = begin("shipped", key + "," + hotKey);
    boolean inside = random(2) == 0, again = random(2) == 0;
    record Afterwards(long start, Cell.Look look, long id, String result) {}
    Afterwards afterwards =
        writing(
            booking,
            () -> {
              booking.look();
              long[] counts =
                  inside
                      ? booking.appendUnder(hot, id)
                      : new long[] {booking.append(id), hot.plainAppend(id, false)};
              ok(id, result(key, counts[0]) + " " + result(hotKey, counts[1]));
              long start = now();
              Cell.Look look = booking.look();
              long later = again ? begin("write", key, id) : 0;
              return new Afterwards(start, look, later, again ? append(booking, later) : null);
            });
    if (again) {
      ok(afterwards.id, afterwards.result);
    }
    Reads.record("fresh", key, afterwards.look, afterwards.start, 0, 0);
  }

  private static void move(Booking from, Booking to) {
    if (Booking.guard(from.index) == Guard.MAP_KEY || random(2) == 0) {
      carry(from, to);
      return;
    }
    long id = begin("move", key(from.index) + "," + key(to.index));
    Supplier<String> both =
        () -> {
          Item item = from.giveItem();
          to.takeItem(item, item.uses);
          return append(from, id) + " " + append(to, id);
        };
    Booking outer = from.index < to.index ? from : to, inner = outer == from ? to : from;
    writing(
        outer,
        () -> {
          ok(id, writing(inner, both));
          return id;
        });
  }

  /** Moves an item in two sections, so that it is written under a lock which it has never had. */
  private static void carry(Booking from, Booking to) {
    record Taken(Item item, long uses, String result) {}
    long first = begin("write", key(from.index));
    Taken taken =
        writing(
            from,
            () -> {
              String result = append(from, first);
              Item item = from.giveItem();
              return new Taken(item, item.uses, result);
            });
    ok(first, taken.result);
    long second = begin("move", key(to.index));
    ok(
        second,
        writing(
            to,
            () -> {
              to.takeItem(taken.item, taken.uses);
              return append(to, second);
            }));
  }

  /** It also reads the stamps, which must be no older than the lock's earlier holders saw. */
  private static void read(Booking booking) {
    record Found(long entered, Cell.Look look, long stamps, long left) {}
    String key = key(booking.index);
    boolean shared = booking.readWrite != null;
    long start = now();
    Found found =
        reading(
            booking,
            () -> {
              long entered = now();
              Cell.Look look = booking.look();
              Writes.dawdle();
              return new Found(entered, look, booking.passenger.stamps, now());
            });
    Reads.record(shared ? "read-lock" : "lock", key, found.look, start, found.entered, found.left);
    if (isStamped(booking.index)) {
      log("gate", "of-" + key, shared, "stamps", found.stamps, found.entered, found.left);
    }
  }

  /** One moment, in a call or a snapshot, with the booking's lock or with none. */
  private static void survey(Booking booking) {
    Booking other = partner(booking);
    Cell desk = cell(desk(booking.index)), hot = cell(Keys.pick("hot"));
    int[] order = Moments.shuffled(5);
    int spin = random(4) == 0 ? 200 : 0;
    boolean snapshot = random(4) == 0, locked = random(3) > 0;
    Supplier<String> call = () -> booking.survey(other, desk, hot, order, spin);
    Supplier<String> read = snapshot ? () -> heap.snapshot(call) : call;
    long start = now();
    String cut = locked ? reading(booking, read) : read.get();
    log("cut", (snapshot ? "snapshot" : "call") + (locked ? "-locked" : ""), start, now(), cut);
  }

  /** The others are only ever written under their own locks. */
  private static boolean isStamped(int index) {
    return index % 3 == 0;
  }

  private static String desk(int index) {
    return "desk" + index / 3 % Keys.SIZES.get("desk");
  }

  /** Writes or reads a member under its desk's lock, and mostly without the booking's. */
  private static void atDesk() {
    int index = (random(3) == 0 ? Bookings.regular() : Bookings.newest() - 3 - random(12)) / 3 * 3;
    Booking booking = find(index);
    String desk = desk(index), key = stampKey(index);
    if (random(4) == 0) {
      long start = now();
      Reads.record("fresh", key, Writes.under(desk, token -> booking.lookAtStamps()), start, 0, 0);
      return;
    }
    long id = begin("write", desk + "," + key);
    Supplier<String> stamp =
        () -> Writes.append(desk, id, 0) + " " + result(key, booking.stamp(id));
    if (random(5) > 0) {
      ok(id, Writes.under(desk, token -> stamp.get()));
      return;
    }
    Writes.under(
        desk,
        token -> {
          ok(id, writing(booking, stamp));
          return id;
        });
  }

  /** Keeps its booking and looks nothing up, so only the lock can notice a pause or a cut. */
  private static void probe() {
    Booking[] kept = {null};
    loop(
        "booking-probe",
        20,
        () -> {
          if (kept[0] == null || random(200) == 0) {
            kept[0] = find(Bookings.atHome(Bookings.regular()));
          }
          read(kept[0]);
        });
  }
}
