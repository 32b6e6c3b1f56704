package check;

import jakarta.servlet.http.HttpSession;
import java.util.ArrayList;
import java.util.List;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/**
 * A job takes lapsed seats out of their sessions. The program has one lock, so it cannot deadlock
 * in a container.
 */
@RestController
public class Holds {
  private final List<HttpSession> holders = new ArrayList<>();

  @GetMapping("/hold")
  String hold(HttpSession session) {
    Kit.say("holding");
    synchronized (holders) {
      holders.add(session);
      session.setAttribute("seat", "1A");
    }
    return "held";
  }

  @GetMapping("/start-job")
  String startJob() {
    new Thread(
            () -> {
              try {
                synchronized (holders) {
                  Kit.say("working");
                  Kit.await("go");
                  holders.forEach(session -> session.removeAttribute("seat"));
                }
                Kit.say("job returned");
              } catch (Exception e) {
                Kit.say("job threw " + e);
              }
            })
        .start();
    return "started";
  }
}
