package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Load.heap;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.Load.sleep;
import static promises.load.Load.slot;
import static promises.load.Load.stripes;

import java.util.List;
import promises.load.World.Handed;
import promises.load.World.Shelf;
import promises.load.World.Ticket;

/** New objects, which other threads and nodes get at once, and then lock and count in. */
final class Tickets {
  private static volatile Handed made, found;

  static void start() {
    loop("ticket-maker", 50, Tickets::make);
    loop(
        "ticket-finder",
        15,
        () -> {
          Handed handed = shelf(random(Keys.WRITERS)).shown();
          if (handed.ticket() != null) {
            found = handed;
          }
        });
    for (String which : List.of("made", "found")) {
      Handed[] last = {null};
      loop(
          "ticket-" + which,
          0,
          () -> {
            Handed handed = which.equals("made") ? made : found;
            if (handed == last[0]) {
              sleep(2);
            } else {
              use(last[0] = handed);
            }
          });
    }
  }

  static Shelf shelf(int node) {
    return World.thing("shelf" + node + "." + random(stripes));
  }

  /** The first shelf gives the ticket its stripe. The second shows it on another. */
  private static void make() {
    long id = begin("make", "ticket");
    Handed handed = new Handed(id, new Ticket(id));
    if (random(2) == 0) {
      Constants.noteHash("ticket" + id, handed.ticket());
    }
    Shelf first = shelf(slot), second = shelf(slot);
    boolean early = random(2) == 0, together = random(2) == 0;
    Section.around(
        () -> {
          if (together) {
            heap.atomically(
                List.of(first, second),
                () -> {
                  first.show(handed);
                  second.show(handed);
                  if (early) {
                    Section.signals();
                    made = handed;
                  }
                });
          } else {
            synchronized (first) {
              first.show(handed);
              if (early) {
                Section.signals();
                made = handed;
              }
            }
          }
          return null;
        });
    ok(id, 0);
    made = handed;
    if (!together) {
      synchronized (second) {
        second.show(handed);
      }
    }
    if (random(2) == 0) {
      use(handed);
    }
  }

  private static void use(Handed handed) {
    Ticket ticket = handed.ticket();
    String key = "ticket" + handed.id();
    long id = begin("use", key), uses, entered, left, token;
    synchronized (ticket) {
      token = heap.fencingToken(ticket);
      entered = now();
      uses = ++ticket.uses;
      if (ticket.id != handed.id()) {
        uses = -1;
      }
      Writes.dawdle();
      left = now();
    }
    ok(id, uses + " " + entered + " " + left + " " + token);
    Constants.noteHash(key, ticket);
  }
}
