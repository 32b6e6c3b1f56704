package check;

import jakarta.servlet.http.HttpSession;
import jakarta.servlet.http.HttpSessionEvent;
import jakarta.servlet.http.HttpSessionListener;
import java.io.IOException;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/**
 * Frees a session's seats at its end. For one session that fails with a checked exception, as
 * Kotlin or Lombok allow.
 */
@RestController
public class Seats implements HttpSessionListener {
  @GetMapping("/hold")
  String hold(HttpSession session, @RequestParam String seat, @RequestParam int seconds) {
    session.setMaxInactiveInterval(seconds);
    session.setAttribute("seat", seat);
    return "held";
  }

  @Override
  public void sessionDestroyed(HttpSessionEvent event) {
    Object seat = event.getSession().getAttribute("seat");
    if ("bad".equals(seat)) {
      Seats.<RuntimeException>raise(new IOException("The audit file is missing"));
    }
    Kit.say("freed " + seat);
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void raise(Throwable failure) throws T {
    throw (T) failure;
  }
}
