package com.example.trips;

import com.example.trips.Trip.Train;
import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import jakarta.servlet.http.HttpSession;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

/** Pages whose copies are packed in the midst of their work, or set again unchanged. */
@RestController
class LoopPages {
  private final Trip cached = new Trip();

  /** It is not {@code Serializable}, so a copy shares it once the request's work is done. */
  static final class Party {
    final List<String> seats = new ArrayList<>(List.of("1A", "1B", "1C"));
  }

  @GetMapping("/loop/book")
  void book(HttpSession session, String how) {
    Trip trip = Trip.of(session);
    Train train = Trip.train(session);
    Party party = new Party();
    trip.extra = how.equals("party") ? party : party.seats;
    for (String seat : party.seats) {
      if (how.equals("atomically")) {
        Heap.connect().atomically(List.of(train), () -> trip.take(train, seat));
      } else {
        synchronized (train) {
          trip.take(train, seat);
        }
        session.setAttribute("trip", trip);
      }
    }
  }

  @GetMapping("/loop/stream")
  StreamingResponseBody stream(HttpSession session) {
    return out -> {
      Party party = new Party();
      Trip.of(session).extra = party;
      for (String seat : party.seats) {
        out.write(seat.getBytes(StandardCharsets.UTF_8));
        out.flush();
      }
    };
  }

  @GetMapping("/loop/party")
  String party(HttpSession session) {
    Party party = (Party) Trip.of(session).extra;
    return party.seats
        + (((FrameworkHooks) Heap.connect()).isShared(party) ? " shared" : " copied");
  }

  @GetMapping("/loop/choose")
  void choose(HttpSession session, String seat) {
    if (seat != null) {
      cached.seats.append(seat);
    }
    session.setAttribute("chosen", cached);
  }

  /** Two attributes then have an object in common. */
  @GetMapping("/loop/addChosen")
  void addChosen(HttpSession session) {
    Trip.of(session).extra = session.getAttribute("chosen");
    Trip.of(session).seats.append("+");
  }

  @GetMapping("/setUnsavable")
  String setUnsavable(HttpSession session) {
    Trip trip = Trip.of(session);
    trip.extra = Thread.currentThread();
    try {
      session.setAttribute("trip", trip);
      return "stored";
    } catch (UnshareableException e) {
      trip.extra = null;
      return e.getMessage();
    }
  }

  @GetMapping("/loop/unnamed")
  String unnamed(HttpSession session) {
    session.removeAttribute(null);
    return String.valueOf(session.getAttribute(null));
  }
}
