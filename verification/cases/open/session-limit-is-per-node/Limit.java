package check;

import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.security.web.session.HttpSessionEventPublisher;

/** One session for each user, set up as Spring Security's manual says. */
@Configuration
public class Limit {
  @Bean
  SecurityFilterChain security(HttpSecurity http) throws Exception {
    return http.authorizeHttpRequests(pages -> pages.anyRequest().authenticated())
        .csrf(csrf -> csrf.disable())
        .formLogin(login -> {})
        .sessionManagement(
            sessions ->
                sessions.sessionConcurrency(
                    limit -> limit.maximumSessions(1).maxSessionsPreventsLogin(true)))
        .build();
  }

  @Bean
  HttpSessionEventPublisher sessionEvents() {
    return new HttpSessionEventPublisher();
  }
}
