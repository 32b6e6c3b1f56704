package check;

import jakarta.servlet.http.HttpSession;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Each part of a page takes 300 ms, and no lock but its session's. */
@RestController
public class Parts {
  @GetMapping("/part")
  String part(HttpSession session) throws InterruptedException {
    Thread.sleep(300);
    return "part";
  }
}
