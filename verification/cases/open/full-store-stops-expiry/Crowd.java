package check;

import jakarta.servlet.http.HttpSession;
import jakarta.servlet.http.HttpSessionEvent;
import jakarta.servlet.http.HttpSessionListener;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Visitors who come once, and leave a session behind. */
@RestController
public class Crowd implements HttpSessionListener {
  @GetMapping("/visit")
  String visit(HttpSession session, @RequestParam int seconds, @RequestParam int bytes) {
    session.setMaxInactiveInterval(seconds);
    session.setAttribute("history", new byte[bytes]);
    return "welcome";
  }

  @Override
  public void sessionDestroyed(HttpSessionEvent event) {
    Kit.say("ended");
  }
}
