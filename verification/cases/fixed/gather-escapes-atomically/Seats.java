package check;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** An atomic body sells seats through a parallel stream with a gatherer, and then throws. */
public class Seats {
  static class Seat {
    boolean isSold;

    /** It is slow enough for other threads to take some seats, if they may. */
    synchronized Seat sell() {
      LockSupport.parkNanos(1_000_000);
      isSold = true;
      return this;
    }
  }

  static class Show {
    final List<Seat> seats = new ArrayList<>(Stream.generate(Seat::new).limit(64).toList());
  }

  static void sellAndDecline(Show show, boolean collects) {
    var rows = show.seats.parallelStream().map(Seat::sell).gather(Gatherers.windowFixed(4));
    var sold = collects ? rows.collect(Collectors.toList()) : rows.toList();
    throw new IllegalStateException("declined " + sold.size() + " rows");
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          Show show = Kit.root(args[0], Show::new);
          try {
            heap.atomically(List.of(show), () -> sellAndDecline(show, args[0].equals("collect")));
          } catch (IllegalStateException e) {
            Kit.say(e.getMessage());
          }
          long sold = heap.snapshot(() -> show.seats.stream().filter(seat -> seat.isSold).count());
          Kit.say("sold " + sold);
          Kit.expect("a body that throws keeps nothing", sold == 0);
        });
  }
}
