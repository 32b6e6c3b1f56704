package check;

import static check.Kit.file;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** A singleton, as a Spring service is. Its monitor guards every sale. */
public class BoxOffice {
  static class Show {
    int sold;
    volatile int soldVolatile;
    final AtomicInteger soldAtomic = new AtomicInteger();
    final Map<Integer, Integer> seats = new ConcurrentHashMap<>();

    synchronized int getSold() {
      return sold;
    }

    synchronized void setSold(int sold) {
      this.sold = sold;
    }
  }

  static synchronized void sellUnderClass(Show show) {
    show.setSold(show.getSold() + 1);
  }

  /** Returns whether this call sold a ticket. */
  synchronized boolean sell(String way, Show show, int seat) {
    switch (way) {
      case "getter-setter", "session-lock" -> show.setSold(show.getSold() + 1);
      case "field" -> show.setSold(show.sold + 1);
      case "atomic" -> show.soldAtomic.set(show.soldAtomic.get() + 1);
      case "volatile" -> show.soldVolatile++;
      case "map-count" -> show.seats.put(0, show.seats.getOrDefault(0, 0) + 1);
      case "map-claim" -> {
        if (show.seats.containsKey(seat)) {
          return false;
        }
        show.seats.put(seat, 1);
      }
      default -> throw new IllegalArgumentException(way);
    }
    return true;
  }

  int sellMany(String way, Show show, Object session) {
    int returned = 0;
    for (int seat = 0; seat < 200; seat++) {
      try {
        boolean sold = true;
        if (way.equals("class-monitor")) {
          sellUnderClass(show);
        } else if (way.equals("session-lock")) {
          synchronized (session) {
            sell(way, show, seat);
          }
        } // As in a web request.
        else {
          sold = sell(way, show, seat);
        }
        returned += sold ? 1 : 0;
      } catch (HeapException told) {
        // An exception is no wrong answer.
      }
    }
    return returned;
  }

  /** Arguments: the run's name, sell or audit, the number of threads, and the ways. */
  public static void main(String[] args) {
    Kit.main(
        () -> {
          BoxOffice office = new BoxOffice();
          for (String way : Arrays.copyOfRange(args, 3, args.length)) {
            Show show = root(args[0] + way, Show::new);
            if (args[1].equals("audit")) {
              int inMap = show.seats.values().stream().mapToInt(n -> n).sum();
              say(way + " " + (show.getSold() + show.soldVolatile + show.soldAtomic.get() + inMap));
              continue;
            }
            List<Object> sessions = new ArrayList<>();
            for (int i = 0; i < Integer.parseInt(args[2]); i++) {
              sessions.add(root("session " + UUID.randomUUID(), Object::new));
            }
            say("ready " + way);
            while (!java.nio.file.Files.exists(file(args[0] + "-" + way + ".signal"))) {
              Thread.sleep(1);
            }
            List<Future<?>> sellers = new ArrayList<>();
            for (Object session : sessions) {
              sellers.add(start(() -> office.sellMany(way, show, session)));
            }
            int returned = 0;
            for (Future<?> seller : sellers) {
              returned += (Integer) seller.get();
            }
            say(way + " " + returned);
          }
          say("done");
        });
  }
}
