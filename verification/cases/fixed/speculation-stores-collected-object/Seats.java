package check;

import io.oneheap.BatchRefusedException;
import io.oneheap.CollectedException;
import io.oneheap.Heap;
import io.oneheap.LeaseExpiredException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Seats make|sell|move|audit RUN. The mover takes tickets from a map, and later gives each a seat,
 * under a busy lock.
 */
public class Seats {
  static final int COUNT = 200;

  static final class Ticket {
    int n = 7;
  }

  static final class Seat {
    Ticket ticket;
  }

  static final class Train {
    final Seat[] seats = new Seat[4 * COUNT];
    long sold;

    Train() {
      Arrays.setAll(seats, i -> new Seat());
    }
  }

  static void give(Train train, Seat seat, Ticket ticket) {
    synchronized (train) {
      seat.ticket = ticket;
      train.sold++;
    }
  }

  static void sell(Train train, Seat[] seats, int times) throws Exception {
    for (int i = 0; i < times; i++, Thread.sleep(8)) {
      try {
        give(train, seats[2 * COUNT + ThreadLocalRandom.current().nextInt(2 * COUNT)], null);
      } catch (LeaseExpiredException expected) {
        // The pause ends the lease.
      }
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          ConcurrentHashMap<Integer, Object> from = Kit.root("from", ConcurrentHashMap::new);
          Train train = Kit.root("train", Train::new);
          Seat[] seats = train.seats.clone();
          int first = Integer.parseInt(args[1]) * COUNT;
          int saved = 0;
          int bad = 0;
          if (args[0].equals("make")) {
            for (int i = 0; i < 2 * COUNT; i++) {
              from.put(i, new Ticket());
            }
          } else if (args[0].equals("sell")) {
            while (true) {
              sell(train, seats, 20);
              from.put(-1, new byte[20_000]);
            }
          } else if (args[0].equals("move")) {
            List<Ticket> held = new ArrayList<>();
            for (int i = 0; i < COUNT; i++) {
              held.add((Ticket) from.remove(first + i));
            }
            sell(train, seats, 200);
            Kit.say("holding");
            Kit.await("back" + args[1]);
            sell(train, seats, 200);
            for (int i = 0; i < COUNT; i++, sell(train, seats, 4)) {
              try {
                give(train, seats[first + i], held.get(i));
                saved++;
              } catch (BatchRefusedException | CollectedException e) {
                bad++;
              }
            }
            Kit.say(
                "blocks saved "
                    + saved
                    + ", refused "
                    + bad
                    + "; speculated in all "
                    + Heap.connect().statistics().sectionsSpeculated());
          } else {
            for (int i = 0; i < COUNT; i++) {
              try {
                Ticket ticket = seats[first + i].ticket;
                saved += ticket != null && ticket.n == 7 ? 1 : 0;
              } catch (CollectedException e) {
                bad++;
              }
            }
            Kit.say(
                "on a new node, "
                    + saved
                    + " tickets can be read, and "
                    + bad
                    + " throw CollectedException");
            Kit.expect("all that a block has saved can be read", bad == 0);
          }
        });
  }
}
