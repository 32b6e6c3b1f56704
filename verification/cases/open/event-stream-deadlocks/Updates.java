package check;

import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.io.Serializable;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.bind.annotation.SessionAttribute;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;

/** A stream of a cart's changes, with a heartbeat. The program takes no lock of its own. */
@RestController
public class Updates {
  /** The StringBuilder makes it a copy, as a list from Jackson or a class of Spring would. */
  public static class Cart implements Serializable {
    final StringBuilder seats = new StringBuilder();
  }

  private volatile SseEmitter stream;

  @GetMapping("/begin")
  String begin(HttpSession session) {
    session.setAttribute("cart", new Cart());
    return "begun";
  }

  @GetMapping("/stream")
  SseEmitter stream(@SessionAttribute Cart cart) throws IOException {
    stream = new SseEmitter(0L);
    stream.send("cart " + cart.seats);
    Executors.newSingleThreadScheduledExecutor()
        .scheduleWithFixedDelay(
            () -> {
              try {
                stream.send("heartbeat");
              } catch (IOException | RuntimeException e) {
                Kit.say("heartbeat threw " + e);
                throw new IllegalStateException(e);
              }
            },
            100,
            100,
            TimeUnit.MILLISECONDS);
    return stream;
  }

  @GetMapping("/add")
  String add(@SessionAttribute Cart cart) throws Exception {
    cart.seats.append("1A");
    Thread.sleep(500); // Asks for the fare.
    stream.send("cart " + cart.seats);
    return "added";
  }
}
