package check;

import jakarta.servlet.http.HttpSession;
import java.io.Serializable;
import java.util.List;
import java.util.concurrent.Callable;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.bind.annotation.SessionAttribute;
import org.springframework.web.bind.annotation.SessionAttributes;

/** A booking that arrives as JSON. Jackson makes its list, so the session keeps it as a copy. */
@RestController
public class Bookings {
  /** A session attribute that is kept as a copy. */
  public static class Booking implements Serializable {
    public List<String> seats;
  }

  @PostMapping("/begin")
  String begin(HttpSession session, @RequestBody Booking booking) {
    session.setAttribute("booking", booking);
    return "begun";
  }

  @GetMapping("/add")
  String add(@SessionAttribute Booking booking, @RequestParam String seat) {
    booking.seats.add(seat);
    return "added";
  }

  @GetMapping("/seats")
  String seats(@SessionAttribute Booking booking) {
    return "seats " + booking.seats;
  }

  /** Changes the booking on another thread, and sets it again, as other session stores ask. */
  @GetMapping("/slow-add")
  Callable<String> slowAdd(HttpSession session, @SessionAttribute Booking booking) {
    return () -> {
      pause();
      booking.seats.add("9Z");
      session.setAttribute("booking", booking);
      return "added";
    };
  }

  /** This poll changes nothing. Spring itself sets the attribute again when it ends. */
  @RestController
  @SessionAttributes("booking")
  public static class Wizard {
    @GetMapping("/poll")
    Callable<String> poll() {
      return () -> {
        pause();
        return "no news";
      };
    }
  }

  static void pause() throws Exception {
    Kit.say("waiting");
    Kit.await("go");
  }
}
