package check;

import io.oneheap.spring.session.OneHeapSessionRepository;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpSession;
import java.util.ArrayList;
import java.util.List;
import org.springframework.context.annotation.Bean;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** After the password, the member approves the login on a phone, while the browser polls. */
@RestController
public class Members {
  private final OneHeapSessionRepository sessions;

  Members(OneHeapSessionRepository sessions) {
    this.sessions = sessions;
  }

  @Bean
  static SecurityFilterChain security(HttpSecurity http) throws Exception {
    return http.authorizeHttpRequests(pages -> pages.anyRequest().permitAll())
        .csrf(csrf -> csrf.disable())
        .formLogin(login -> {})
        .build();
  }

  @GetMapping("/add")
  String add(HttpSession session) {
    session.setAttribute("cart", new ArrayList<>(List.of("4C")));
    return "added";
  }

  /** The phone's call. */
  @GetMapping("/approve")
  String approve(@RequestParam String id) {
    return sessions.withLock(
        id,
        session -> {
          session.setAttribute("secondFactor", true);
          return "approved";
        });
  }

  @GetMapping("/status")
  String status(HttpServletRequest request) {
    HttpSession session = request.getSession(false);
    return session == null
        ? "no session"
        : request.getRemoteUser()
            + ", cart "
            + session.getAttribute("cart")
            + ", second factor "
            + session.getAttribute("secondFactor");
  }
}
