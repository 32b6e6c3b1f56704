package check;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import org.springframework.context.annotation.Bean;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.core.Authentication;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** The login takes a one-time code beside the password. The code says where it is to be marked. */
@RestController
public class Members {
  static class Visitor {
    boolean isVerified;
  }

  @Bean
  static SecurityFilterChain security(HttpSecurity http) throws Exception {
    return http.authorizeHttpRequests(pages -> pages.anyRequest().permitAll())
        .csrf(csrf -> csrf.disable())
        .formLogin(login -> login.successHandler(Members::checkCode))
        .build();
  }

  private static void checkCode(
      HttpServletRequest request, HttpServletResponse response, Authentication login)
      throws IOException {
    HttpSession session = request.getSession();
    String code = request.getParameter("code");
    if ("field".equals(code)) {
      ((Visitor) session.getAttribute("visitor")).isVerified = true;
    } else if ("attribute".equals(code)) {
      session.setAttribute("verified", true);
    }
    response.getWriter().print(login.getName() + ", verified " + isVerified(session));
  }

  @GetMapping("/begin")
  void begin(HttpSession session) {
    session.setAttribute("visitor", new Visitor());
  }

  @GetMapping("/status")
  String status(HttpServletRequest request) {
    return request.getRemoteUser() + ", verified " + isVerified(request.getSession());
  }

  private static boolean isVerified(HttpSession session) {
    return session.getAttribute("verified") != null
        || (session.getAttribute("visitor") instanceof Visitor visitor && visitor.isVerified);
  }
}
