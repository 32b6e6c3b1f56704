package com.example.trips;

import io.oneheap.Heap;
import io.oneheap.HeapException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpSession;
import java.util.concurrent.locks.Lock;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Pages that take a seat, and then catch OneHeap's exception from a side job. */
@RestController
class SideJobPages {
  private static final class Statistics {
    Object last;
  }

  /** A request with no session makes one. */
  @GetMapping("/takeDespiteSideJob")
  String take(HttpServletRequest request, boolean skipsUnlock) {
    try {
      takeAndCount(request, skipsUnlock);
      return "counted";
    } catch (HeapException e) {
      return "taken";
    }
  }

  /** Nothing commits its response until the servlet has returned. */
  @GetMapping("/takeQuietly")
  ResponseEntity<Void> takeQuietly(HttpServletRequest request, boolean skipsUnlock) {
    take(request, skipsUnlock);
    return ResponseEntity.noContent().build();
  }

  private static void takeAndCount(HttpServletRequest request, boolean skipsUnlock) {
    Statistics statistics = Heap.connect().root("statistics", Statistics::new);
    Lock lock = Heap.connect().lock("statistics");
    try {
      HttpSession session = request.getSession();
      if (Trip.train(session) == null) {
        session.setAttribute("trip", new Trip());
        session.setAttribute("train", new Trip.Train());
      }
      Trip.train(session).free--;
      if (skipsUnlock) {
        lock.lock();
      }
      synchronized (statistics) {
        statistics.last = request.getRequestURL(); // A StringBuffer cannot be shared.
      }
    } finally {
      TripSite.note("side job");
    }
  }
}
