package check;

import io.oneheap.spring.session.OneHeapSessionRepository;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpSession;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.springframework.context.annotation.Bean;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Keeps each visitor's session, as a page of who is online does. */
@RestController
public class Visitors {
  private static final Map<String, HttpSession> kept = new ConcurrentHashMap<>();
  private static final Map<String, String> ids = new ConcurrentHashMap<>();

  @Bean
  static SecurityFilterChain security(HttpSecurity http, OneHeapSessionRepository sessions)
      throws Exception {
    return http.authorizeHttpRequests(pages -> pages.anyRequest().permitAll())
        .csrf(csrf -> csrf.disable())
        .formLogin(
            login ->
                login.successHandler(
                    (request, response, user) ->
                        response.getWriter().print("met " + meet(request, sessions))))
        .build();
  }

  private static Object meet(HttpServletRequest request, OneHeapSessionRepository sessions) {
    try {
      TimeUnit.SECONDS.sleep(3); // Until both logins are under way.
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    String other = request.getParameter("other");
    return request.getParameter("how").equals("kept")
        ? kept.get(other).getAttribute("name")
        : sessions.findById(ids.get(other)) != null;
  }

  @GetMapping("/begin")
  void begin(HttpSession session, @RequestParam String name) {
    session.setAttribute("name", name);
    kept.put(name, session);
    ids.put(name, session.getId());
  }
}
