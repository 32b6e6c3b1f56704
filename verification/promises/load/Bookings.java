package promises.load;

import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Load.random;
import static promises.load.Load.slot;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Finds and locks bookings. Four are born each second and then cool down, so that all through a run
 * there are objects which only their own lock has ever guarded. Booking N is at home in slot N mod
 * 4.
 */
final class Bookings {
  private static final int BIRTH_MICROS = 250_000, GENERATION = 256;

  static Map<Integer, Booking> all() {
    return World.thing("bookings");
  }

  static int newest() {
    return GENERATION + (int) ((now() - World.<Long>thing("born")) / BIRTH_MICROS);
  }

  /** One of eight bookings that stay busy for a minute, and so through whole faults. */
  static int regular() {
    return newest() / GENERATION * GENERATION - 1 - random(8);
  }

  static int atHome(int index) {
    return index - index % Keys.WRITERS + slot;
  }

  /** Young bookings far more often than old ones, and mostly this node's. */
  static int pick() {
    int index =
        random(4) == 0 ? regular() : newest() - (int) Math.pow(200, random(1_000_000) / 1e6);
    return random(7) == 0 ? index : atHome(index);
  }

  static Booking find(int index) {
    Booking found = all().get(index);
    return found != null ? found : all().computeIfAbsent(index, Booking::new);
  }

  static <T> T writing(Booking booking, Supplier<T> body) {
    return switch (Booking.guard(booking.index)) {
      case MONITOR -> Section.around(() -> underMonitor(booking, body));
      case EXPLICIT -> Reads.under(booking.lock, body);
      case READ_WRITE -> Reads.under(booking.readWrite.writeLock(), body);
      case MAP_KEY -> Section.around(() -> underKey(booking.index, body));
    };
  }

  static <T> T reading(Booking booking, Supplier<T> body) {
    return booking.readWrite == null
        ? writing(booking, body)
        : Reads.under(booking.readWrite.readLock(), body);
  }

  private static <T> T underMonitor(Booking booking, Supplier<T> body) {
    synchronized (booking) {
      return body.get();
    }
  }

  private static <T> T underKey(int index, Supplier<T> body) {
    List<T> result = new ArrayList<>(); // Setting an atomic would count as a signal.
    all()
        .computeIfPresent(
            index,
            (key, same) -> {
              result.add(body.get());
              return same;
            });
    return result.get(0);
  }

  /** Needs no lock, since nothing writes any more. */
  static void audit(Booking booking) {
    int index = booking.index;
    log("ledger", Booking.key(index), booking.look().coherent(), 0, Audit.words(booking.ids));
    log(
        "ledger",
        Booking.stampKey(index),
        booking.lookAtStamps().coherent(),
        0,
        Audit.words(booking.stampIds));
  }
}
