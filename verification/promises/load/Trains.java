package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.failed;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.Load.sleep;
import static promises.load.Load.steadyLoop;
import static promises.load.World.cell;
import static promises.load.Writes.result;

import io.oneheap.LockBusyException;
import java.time.Duration;
import java.util.Arrays;
import promises.load.BoxOffice.Form;
import promises.load.BoxOffice.Receipt;

/**
 * Requests to a {@link BoxOffice}, alone and inside a booking's lock, with and without a time
 * limit. Every 8 s a crowd of 256 threads calls on one lock while its holder is slow.
 */
final class Trains {
  private static final String CROWDED = "crowded0";
  private static final int[] LIMITS = {0, 1, 5, 30, 150, 600};
  private static final int CROWD = 64, TICK_MILLIS = 500, TICKS_IN_8_S = 16;

  private static BoxOffice office;

  static void start() {
    office = new BoxOffice();
    BoxOffice.LOG.setFilter(
        line -> {
          log("printed", line.getMessage(), !isInBody());
          return false;
        });
    for (int i = 0; i < 2; i++) {
      steadyLoop("train" + i, 110, Trains::any);
    }
    steadyLoop(
        "train-keeper",
        300,
        () -> {
          if (random(40) == 0) {
            keep(anyTrain(), random(5) == 0 ? 1400 : 200);
          }
        });
    for (int i = 0; i < CROWD; i++) {
      loop("crowd" + i, 0, Trains::joinCrowd);
    }
    loop("crowd-keeper", 0, Trains::holdUpCrowd);
  }

  private static String anyTrain() {
    return "train" + random(2);
  }

  private static void any() {
    String train = anyTrain();
    if (random(2) == 0) {
      hold(train, newForm(train, null, 0));
      return;
    }
    // The earlier write stays, whatever becomes of the body. Both calls are recorded ahead of the
    // block, where counting them would signal other threads, which throw after a wait of 5 s.
    Booking booking = Bookings.find(Bookings.pick());
    String key = Booking.key(booking.index);
    long earlier = Journal.announce("write", key, 0);
    Form form = newForm(train, booking, earlier);
    long count =
        Bookings.writing(
            booking,
            () -> {
              Section.add(earlier);
              long place = booking.append(earlier);
              hold(train, form);
              return place;
            });
    ok(earlier, result(key, count));
  }

  private static Form newForm(String train, Booking booking, long earlier) {
    Form form = new Form();
    String keys = booking == null ? train : Booking.key(booking.index) + "," + train;
    form.id = begin("atomically", keys, earlier);
    form.booking = booking;
    form.undoes = random(6) == 0;
    form.prints = random(4) == 0;
    if (!train.equals(CROWDED) && random(5) == 0) {
      form.delayMillis = Chores.anyDelay();
      form.run = Chores.announce(form.id, BoxOffice.EXPIRING, form.delayMillis, false, form.id);
    }
    return form;
  }

  private static void hold(String train, Form form) {
    Duration limit = random(3) == 0 ? Duration.ofMillis(LIMITS[random(LIMITS.length)]) : null;
    long start = now();
    try {
      Receipt receipt = office.hold(cell(train), form, limit);
      String results = result(train, receipt.count());
      if (form.booking != null) {
        results = result(Booking.key(form.booking.index), receipt.bookingCount()) + " " + results;
      }
      ok(form.id, results);
      boolean right = receipt.coherent() && receipt.office() == Load.number;
      log("holds", "bodies", right, start, now(), "a wrong receipt for", form.id);
      note(form, limit);
    } catch (Cell.Boom e) {
      failed(form.id, "undone");
      note(form, limit);
    } catch (LockBusyException e) {
      failed(form.id, "busy " + (now() - start - limit.toNanos() / 1000));
    }
  }

  private static void note(Form form, Duration limit) {
    if (form.prints) {
      log("body", form.id, form.run != 0, limit != null);
    }
  }

  /** A body cannot tell where it runs. But a shipped one's log line is printed after its end. */
  private static boolean isInBody() {
    return Arrays.stream(new Exception().getStackTrace())
        .anyMatch(frame -> frame.toString().contains("BoxOffice.write("));
  }

  /** Reads a cell under its lock, and stays there. */
  private static void keep(String key, int millis) {
    long start = now();
    Cell.Look look =
        Writes.under(
            key,
            token -> {
              sleep(millis);
              return cell(key).look();
            });
    Reads.record("fresh", key, look, start, 0, 0);
  }

  /** Waits for the next tick of all nodes, and gives its number. */
  private static long tick() throws InterruptedException {
    long millis = now() / 1000;
    Thread.sleep(TICK_MILLIS - millis % TICK_MILLIS);
    return millis / TICK_MILLIS + 1;
  }

  private static void holdUpCrowd() throws InterruptedException {
    long next = tick() + 1;
    if (next % TICKS_IN_8_S == 0 && next / TICKS_IN_8_S % Keys.WRITERS == Load.slot) {
      keep(CROWDED, TICK_MILLIS + (random(3) == 0 ? 1400 : 300));
    }
  }

  private static void joinCrowd() throws InterruptedException {
    if (tick() % TICKS_IN_8_S != 0) {
      return;
    }
    HotSections.alone(CROWDED, random(4) > 0);
    if (random(2) == 0) {
      hold(CROWDED, newForm(CROWDED, null, 0));
    }
  }
}
