package check;

import jakarta.servlet.http.HttpSession;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** A slow page, such as a download to a slow client. */
@RestController
public class Export {
  @GetMapping("/export")
  String export(HttpSession session) throws Exception {
    Kit.say("waiting");
    Kit.await("go");
    return "done";
  }
}
