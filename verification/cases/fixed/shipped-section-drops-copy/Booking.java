package check;

import io.oneheap.Heap;
import jakarta.servlet.http.HttpSession;
import java.io.Serializable;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/**
 * A request adds a seat to its cart, takes it under the seat map's lock, and may crash before
 * answering.
 */
@SpringBootApplication
@RestController
public class Booking {
  static class Cart implements Serializable {
    int seats;
  }

  static class Seats {
    final int[] sold = new int[3]; // By buyer.
  }

  static Seats seats() {
    return Heap.connect().root("seats", Seats::new);
  }

  static void take(Seats seats, int buyer) {
    synchronized (seats) {
      seats.sold[buyer]++;
    }
  }

  /** Counts the sections that this node has not run in place, under a lock that it held. */
  static long elsewhere() {
    var figures = Heap.connect().statistics();
    return figures.sectionsShipped() + figures.sectionsSpeculated();
  }

  @GetMapping("/begin")
  String begin(HttpSession session) {
    session.setAttribute("cart", new Cart());
    return "begun";
  }

  @GetMapping("/book")
  String book(
      HttpSession session, @RequestParam("buyer") int buyer, @RequestParam("crash") String crash) {
    long before = elsewhere();
    ((Cart) session.getAttribute("cart")).seats++;
    take(seats(), buyer);
    if (crash.equals(elsewhere() > before ? "if-shipped" : "if-in-place")) {
      System.out.println("halting");
      Runtime.getRuntime().halt(1);
    }
    return "booked";
  }

  @GetMapping("/count")
  String count(HttpSession session, @RequestParam("buyer") int buyer) {
    Seats seats = seats();
    synchronized (seats) {
      int held = ((Cart) session.getAttribute("cart")).seats;
      return (held == seats.sold[buyer] ? "whole" : "split")
          + ": cart "
          + held
          + ", sold "
          + seats.sold[buyer];
    }
  }

  public static void main(String[] args) throws Exception {
    if (args[0].equals("rival")) {
      sellForEver();
    }
    SpringApplication.run(Booking.class, args);
  }

  /** Another node's bookings, which keep the lock hot. */
  static void sellForEver() throws Exception {
    Seats seats = seats();
    System.out.println("selling");
    for (; ; Thread.sleep(1)) {
      take(seats, 0);
    }
  }
}
