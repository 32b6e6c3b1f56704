package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The program that {@code run} starts. */
public class Seats {
  static final int COUNT = 50;

  static class Flight {
    final int id;

    Flight(int id) {
      this.id = id;
    }
  }

  record Seat(Flight flight, int number) {}

  static class Bookings {
    final Map<Seat, Integer> sold = new HashMap<>();
  }

  static class Archive {
    final List<String[]> pages = new ArrayList<>();
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Archive archive = root("archive", Archive::new);
          if (args[0].equals("fill")) {
            for (String name : List.of("roomy", "cramped")) {
              Bookings bookings = root(name, Bookings::new);
              synchronized (bookings) {
                for (int i = 0; i < COUNT; i++) {
                  bookings.sold.put(new Seat(new Flight(i), i), 0);
                }
              }
            }
            for (int batch = 0; batch < 40; batch++) {
              synchronized (archive) {
                for (int i = 0; i < 100; i++) {
                  archive.pages.add(new String[] {"x".repeat(2000) + i});
                }
              }
            }
            return;
          }
          Bookings bookings = root(args[1], Bookings::new);
          Map<Seat, Integer> sold = bookings.sold;
          List<Seat> seats;
          Set<Seat> local;
          synchronized (bookings) {
            seats = new ArrayList<>(sold.keySet());
            local = new HashSet<>(seats);
            expect("the map has its keys at first", seats.stream().allMatch(sold::containsKey));
          }
          for (int round = 0; round < 4; round++) {
            for (String[] page : archive.pages) {
              page[0].length();
            }
            System.gc();
            Thread.sleep(300);
          }
          synchronized (bookings) {
            long found = seats.stream().filter(sold::containsKey).count();
            long foundLocally = seats.stream().filter(local::contains).count();
            for (Seat seat : seats) {
              sold.merge(seat, 1, Integer::sum);
            }
            say(
                "the shared map finds "
                    + found
                    + " of "
                    + COUNT
                    + ", the local set "
                    + foundLocally
                    + "; the map now has "
                    + sold.size());
            expect("a shared HashMap still finds its keys", found == COUNT);
            expect("an unshared HashSet still finds its shared keys", foundLocally == COUNT);
            expect("no key is stored twice", sold.size() == COUNT);
          }
        });
  }
}
