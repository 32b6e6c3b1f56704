package check;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpSession;
import java.util.ArrayList;
import java.util.List;
import org.springframework.context.annotation.Bean;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.core.Authentication;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** A login may write its member's name on the guest's cart. */
@RestController
public class Members {
  static final class Cart {
    final List<String> seats = new ArrayList<>(List.of("4C"));
    String owner = "guest";
  }

  @Bean
  static SecurityFilterChain security(HttpSecurity http) throws Exception {
    return http.authorizeHttpRequests(pages -> pages.anyRequest().permitAll())
        .csrf(csrf -> csrf.disable())
        .formLogin(form -> form.successHandler((request, any, login) -> claim(request, login)))
        .build();
  }

  private static void claim(HttpServletRequest request, Authentication login) {
    if (request.getParameter("claim").equals("true")
        && request.getSession().getAttribute("cart") instanceof Cart cart) {
      cart.owner = login.getName();
    }
  }

  @GetMapping("/add")
  void add(HttpSession session) {
    session.setAttribute("cart", new Cart());
  }

  @GetMapping("/cart")
  String cart(HttpServletRequest request) {
    Cart cart = (Cart) request.getSession().getAttribute("cart");
    return request.getRemoteUser() + " has " + (cart == null ? "no cart" : cart.seats);
  }
}
