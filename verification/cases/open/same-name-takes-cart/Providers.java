package check;

import jakarta.servlet.http.HttpSession;
import java.util.ArrayList;
import java.util.List;
import org.springframework.context.annotation.Bean;
import org.springframework.security.authentication.UsernamePasswordAuthenticationToken;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.core.Authentication;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.security.web.authentication.preauth.PreAuthenticatedAuthenticationToken;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Customers and guests have logins of different kinds, and each kind has its own names. */
@RestController
public class Providers {
  @Bean
  static SecurityFilterChain security(HttpSecurity http) throws Exception {
    return http.authorizeHttpRequests(pages -> pages.anyRequest().permitAll())
        .csrf(csrf -> csrf.disable())
        .formLogin(login -> {})
        .authenticationManager(Providers::authenticate)
        .build();
  }

  private static Authentication authenticate(Authentication form) {
    return "guest".equals(form.getCredentials())
        ? new PreAuthenticatedAuthenticationToken(form.getName(), null, List.of())
        : UsernamePasswordAuthenticationToken.authenticated(form.getName(), null, List.of());
  }

  @GetMapping("/add")
  void add(HttpSession session) {
    session.setAttribute("cart", new ArrayList<>(List.of("4C")));
  }

  @GetMapping("/status")
  String status(Authentication login, HttpSession session) {
    return "%s by %s, cart %s"
        .formatted(login.getName(), login.getClass().getSimpleName(), session.getAttribute("cart"));
  }
}
