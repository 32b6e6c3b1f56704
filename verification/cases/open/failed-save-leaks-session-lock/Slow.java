package check;

import jakarta.servlet.http.HttpSession;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** A payment that takes a while. */
@RestController
public class Slow {
  @GetMapping("/pay")
  String pay(HttpSession session) throws Exception {
    session.setAttribute("paid", true);
    Kit.say("waiting");
    Kit.await("go");
    return "paid";
  }
}
