package check;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import org.springframework.context.annotation.Bean;
import org.springframework.security.authentication.UsernamePasswordAuthenticationToken;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.core.authority.AuthorityUtils;
import org.springframework.security.core.context.SecurityContextImpl;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.security.web.context.HttpSessionSecurityContextRepository;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Stores a mail address as a login, or as an attribute. */
@RestController
public class Accounts {
  @Bean
  SecurityFilterChain open(HttpSecurity http) throws Exception {
    return http.logout(logout -> logout.disable()).build();
  }

  /** A visitor who only types an address into a form. */
  @GetMapping("/note")
  String note(HttpSession session, String mail) {
    session.setAttribute("mail", mail);
    return "noted";
  }

  /** A login, stored as Spring Security stores it. */
  @GetMapping("/enter")
  String enter(HttpServletRequest request, HttpServletResponse response, String mail) {
    var user =
        UsernamePasswordAuthenticationToken.authenticated(
            mail, null, AuthorityUtils.NO_AUTHORITIES);
    new HttpSessionSecurityContextRepository()
        .saveContext(new SecurityContextImpl(user), request, response);
    return "in";
  }
}
