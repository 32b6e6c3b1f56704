package staff;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpSession;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Another application on the same heap, with users of its own. */
@SpringBootApplication
@RestController
public class Staff {
  public static void main(String[] args) {
    SpringApplication.run(Staff.class, args);
  }

  @GetMapping("/refunds")
  String refunds(HttpServletRequest request) {
    HttpSession session = request.getSession(false);
    return session == null || session.getAttribute("user") == null
        ? "refused"
        : "welcome, " + session.getAttribute("user");
  }
}
