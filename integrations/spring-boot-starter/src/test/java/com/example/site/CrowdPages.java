package com.example.site;

import io.oneheap.Heap;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpSession;
import java.util.concurrent.ConcurrentHashMap;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Pages for a site whose idle visitors fill the heap. */
@RestController
class CrowdPages {
  private final ConcurrentHashMap<String, String> bookings;
  private final Seats seats;

  CrowdPages(Heap heap) {
    bookings = heap.root("bookings", ConcurrentHashMap::new);
    seats = heap.root("seats of the crowd", Seats::new);
  }

  static final class Seats {
    int taken;
  }

  @GetMapping("/browse")
  void browse(HttpSession session, int bytes) {
    session.setAttribute("results", new byte[bytes]);
  }

  /** One block takes a seat and notes whose it is. */
  @GetMapping("/takeSeat")
  void takeSeat(HttpServletRequest request) {
    synchronized (seats) {
      int seat = ++seats.taken;
      request.getSession().setAttribute("seat", seat);
    }
  }

  @GetMapping("/seatsTaken")
  int seatsTaken() {
    synchronized (seats) {
      return seats.taken;
    }
  }

  /** It grows the heap, and only then begins a session for its receipt. */
  @GetMapping("/book")
  int book(HttpServletRequest request, String seat) {
    bookings.put(seat, "paid".repeat(500));
    HttpSession cart = request.getSession(false);
    if (cart != null) {
      cart.invalidate();
    }
    request.getSession().setAttribute("receipt", seat);
    return bookings.size();
  }
}
