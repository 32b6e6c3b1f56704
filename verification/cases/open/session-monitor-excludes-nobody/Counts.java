package check;

import jakarta.servlet.http.HttpSession;
import java.util.concurrent.Callable;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.util.WebUtils;

/** Counts in an attribute on another thread, under the mutex that Spring names for this purpose. */
@RestController
public class Counts {
  @GetMapping("/count")
  Callable<String> count(HttpSession session) {
    return () -> {
      synchronized (WebUtils.getSessionMutex(session)) {
        int count = total(session);
        Thread.sleep(20);
        session.setAttribute("count", count + 1);
      }
      return "counted";
    };
  }

  @GetMapping("/total")
  int total(HttpSession session) {
    return session.getAttribute("count") instanceof Integer count ? count : 0;
  }
}
