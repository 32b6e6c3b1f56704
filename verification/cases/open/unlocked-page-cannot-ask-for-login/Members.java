package check;

import org.springframework.context.annotation.Bean;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** A page that only reads, for members. Each member may have one session. */
@RestController
public class Members {
  @Bean
  static SecurityFilterChain security(HttpSecurity http) throws Exception {
    return http.authorizeHttpRequests(
            pages -> pages.requestMatchers("/trains/**").authenticated().anyRequest().permitAll())
        .csrf(csrf -> csrf.disable())
        .formLogin(login -> {})
        .sessionManagement(sessions -> sessions.maximumSessions(1).expiredUrl("/login"))
        .build();
  }

  @GetMapping("/trains/1/seats")
  String seats() {
    return "seats";
  }
}
